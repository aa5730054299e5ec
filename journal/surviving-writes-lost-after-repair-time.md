# After `repair-time`, a failover called surviving writes `LOST`

**Found by:** An independent tester (a model) of the clients.

**How it showed:** 20 rows were written with all clocks an hour ahead, and the time was repaired. After a failover that lost nothing, all 20
receipts were `LOST`, which tells an application to write them again over later rows.

**Cause:** A receipt above `cutVersion` is lost, and the repair had lowered the partition's clock below the receipts' versions.

**Fix:** The report has `repairPosition`, the position of the last repair record that survives, and the version does not count up to it.

**Rejected:** Removing the test of the version: only it finds the writes of a restored cluster that has stayed in its epoch.

**Cost:** One more optional field in the stored report.

**Test:** `TimeRepairScenarioTest#failoverLosesOnlyTheUnreplicatedWriteAfterARepair`.
