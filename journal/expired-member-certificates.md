# Expired certificates of role store members were invisible

**Found by** an independent tester (a model) of operations.

**How it showed.** All members' certificates had expired, and `status` said `failover: ready`. After a site's loss, the others formed no quorum.

**Cause.** A member counted as reachable while one old session lasted. Connections outlive a certificate, but an election needs new ones.

**Fix.** A member reports the used part of its validity period as the resource `role_store_certificate_seconds`, so `BatonResourceNearLimit` fires at 90%.
Each server reads that every second, and counts the member as unreachable once the period is used up. The first fix read it every 10 s and then
closed the session, which left `status` at `ready` for up to 14 s. Reopening all probes
periodically would cover more causes, but takes two transactions for each server and member each time.

**Cost.** `status` can say `ready` for about a second after the expiry.

**Test.** `TlsTest#memberIsReportedWhileItsCertificateIsExpired`.
