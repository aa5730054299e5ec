# Servers reloaded a certificate that nobody could verify

**Found by** an independent tester (a model) of suspected bugs.

**How it showed.** After a renewal with another host or authority, the log said "reloaded", and no new client could connect.

**Cause.** A reload checked only the key, the expiry and the server's grant.

**Fix.** `RenewalRules` also requires the host that the process listens on, a member's grant, and a chain that the directory's own authorities verify.
Refused files are tried again each second, because a certificate may not be valid yet. Requiring all previous hosts would have refused a renewal
that drops an unused name. The chain is not checked for a holder that did not trust its own issuer before.

**Cost.** A certificate with none of the previous hosts needs a restart. A process that listens on a wildcard address still accepts one that keeps any of them.

**Tests.** `CertsCommandTest#reloadRequires*` and `#reloadWaits*`, which failed before the fix.
