# A server reloaded a whole TLS directory of another authority

**Found by:** an independent tester (a model) of the certificate reload.

**How it showed:** No new client could connect, and `status` showed no problem.

**Cause:** The new certificate was verified only by the `ca.crt` that came with it.

**Fix:** The previous `ca.crt` must verify it too, as it does in each step of replacing an authority.

**Cost:** A change of the authority in one step needs a restart.

**Test:** `CertsCommandTest.reloadWaitsUntil*`.
