# An earlier lost tail kept a caught-up Standby from an automatic failover

**Found by:** An independent tester (a model) of the links and the time repair, on real processes.

**How it showed:** After a failover, a rejoin and a switchover back, the Standby's `caughtUpTimeMillis` stayed at the time of the cut.

**Cause:** The first version of [the proof of the loss bound](standby-misses-clock-correction.md) queued the Active's reports, and waited
for a position of the lost tail.

**Fix:** A report removes the samples with higher positions.

**Cost:** None.

**Test:** `AutomaticFailoverScenarioTest#positionsOfAnEarlierLostTail*`.
