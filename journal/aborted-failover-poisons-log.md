# A write an hour after an aborted failover ended every server of the Active

**Found by:** an independent tester (a model) of the core.

**Symptom:** A write was in flight when a failover began, which was then aborted. That producer wrote again after an idle hour. All replicas
exited with `does not continue cursor=0`, and again at each start.

**Cause:** The write was applied but never acknowledged, so it stayed in `StreamTail.pendingSequences`. Admission trusted that entry after
the cursor itself had expired, and committed a batch that the check at apply refused.

**Fix:** A pending entry counts only until its position is applied, and expires by the cursor's own rule. Apply accepts a stored batch that
continues an expired cursor, so affected disks open; such a batch is in order and no duplicate. The cost is that apply no longer repeats the
gap check for a producer without a cursor.

**Tests:** `CursorExpiryScenarioTest.writeAnHourAfterAnAbortedFailoverEndsNoServer`,
`CursorTableTest.storedBatchMayContinueAnExpiredCursorButNotSkipALiveOne`.

**Rejected:** Forgetting the batches when their writes fail. They may be unapplied then, and it leaves the [second
trigger](time-step-poisons-log.md).
