# A switchover promoted servers whose certificates had expired

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** `status` had no problem, the switchover exited with 0, and every client then failed its handshake.

**Cause:** Open connections outlive a certificate, so the servers kept reporting. [The same bug of the role store's members](expired-member-certificates.md) had been fixed for those alone.

**Fix:** A server reports `CERTIFICATE_EXPIRED`. In the Standby, that blocks a switchover, and puts a failover at risk. It blocks nothing in the Active, because a switchover is one way to restore the writes.

**Cost:** One expired certificate in the Standby blocks a switchover, even if the other servers could lead.

**Test:** `TlsTest.standbyWithAnExpiredCertificateIsNotReadyForAPromotion`.
