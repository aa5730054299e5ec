# A restored Active did not wait for a Standby that had just gone Offline

**Found by:** the simulator, in seeds that restore all disks of the Active, once its clients were no longer blocked meanwhile.

**How it showed:** Stale strong reads, and two rows at one position.

**Cause:** A server decided from the current role record whether it had a Standby to wait for. An `offline` that committed between the crash
and the restart, or a failover that was aborted later, left it none.

**Fix:** The log records whether the cluster has a Standby, and the restart reads that too. A failover in progress counts as having one.

**Cost:** If the whole Active crashes, and the dead Standby is taken Offline before the restart, the Active needs `recover fork
--accept-data-loss`. One more group in the log.

**Test:** `RestoredMajorityScenarioTest.activeWaitsForAStandbyThatWasTakenOfflineAfterTheCrash`.

**Wrong guess:** That this was the only cause. The failure rate of the seeds stayed at 1%.
