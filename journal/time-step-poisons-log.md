# A forward step of the time ended every server of the Active

**Found by:** an independent tester (a model) of the core.

**Symptom:** All clocks were corrected by two hours under writes. All replicas exited with `does not continue cursor=0`, and again at each
start.

**Cause:** A batch after the step was admitted against a pending one from before it. Pending entries never expired, but the cursor did at
apply.

**Fix:** That of [the same crash after an aborted failover](aborted-failover-poisons-log.md).

**Tests:** `CursorExpiryScenarioTest.timeStepBeyondTheRetentionDuringWritesEndsNoServer`,
`CursorTableTest.storedBatchMayContinueAnExpiredCursorButNotSkipALiveOne`.

**What failed:** The first three versions of the scenario passed without the fix, because no batch was pending across the step.
