# After an upgrade, a server that held two votes never rejoined

**Found by:** an independent tester (a model) of the upgrade.

**How it showed:** Partitions that the earlier release had left with two voters on one server stayed so, and that server never caught up.

**Cause:** The earlier release writes no stop marker, so the member had to hear from every voter. One of them was its predecessor on the
same server, to which no message goes.

**Fix:** A member does not wait for a voter on its own server. Every quorum has a voter of another server, which does report.

**Cost:** None.

**Test:** `RestartEvidenceTest`.

**What failed:** The test of the two votes covered the election, but no restart.
