# A stale read during a merge had old rows and the snapshot's staleness

**Found by:** An independent tester (a model) of the core, in the fix that keeps a replica readable through a change of its leader.

**How it showed:** While a Standby merged an incremental snapshot, reads returned values that had been overwritten for 15 s, with
`stalenessMillis` 647.

**Cause:** The check of the current term also excluded a merge. The fix made that check optional, and a read that began during the merge and
ended after it was answered.

**Fix:** A merging replica is not readable.

**Cost:** None against the earlier release.

**Test:** `MaintenanceScenarioTest#staleReadThatBeginsDuringAMerge*`.
