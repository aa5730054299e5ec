# The report of a promotion had its cut above lost writes

**Found by:** An independent tester (a model) of the recovery commands.

**How it showed:** East lost 1,000 rows in a failover, west acknowledged 100 writes at positions 7 to 106 and was destroyed, and `recover
--promote` reported the cut 1007. By the documented rule none of the 100 was lost.

**Cause:** `Leadership.findCut` took the end of the promoted stream, with its lost tail, whose positions the other cluster had reused. Only
the plan applied the earlier cut.

**Fix:** `LossCoverage.limitCut` lowers the cut, and its time, to those of each report in which the promoted cluster has lost a tail that it
still has. That is the cut which the final report reached before, but only if the lost cluster returned with its disks.

**What failed:** The simulator's check that the activation follows the cut refused the first attempt. It had one exemption, for a fork, and
now has one for this case: the cut must equal that of the earlier report, whose epoch the stream must have missed. Lowering the cut for the
other cluster's repairs too was rejected: their streams often continue above their cuts, so surviving writes would count as lost. `cutEpoch`
[covers those](lost-write-reported-not-lost.md).

**Cost:** None.

**Test:** `LossReportScenarioTest#promotionWithALostTailHasItsCutBelowTheWritesSince`.
