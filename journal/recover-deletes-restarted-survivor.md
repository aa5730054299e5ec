# `recover` deleted the only replica with acknowledged writes

**Found by** an independent tester (a model) of the recovery commands, on real processes.

**How it showed.** Soon after a switchover, the Active acknowledged 100 rows that the Standby lacked, and lost power and two disks. The plan named the other
cluster as the latest copy. The survivor's replicas were deleted, and none of the rows remained.

**The cause.** The planner compared applied streams. A restarted replica without a quorum has applied only its checkpoint, so it seemed to have missed the role
change. The blocker for a longer copy in the other cluster had the same mistake.

**The fix.** A survey also reports the last stream record in each log (`LogEndScan`). The choice of the source and the blocker use it. The safe position still
comes from applied records, since only those are known to be committed. If a group must start empty, the server with the latest copy is the last choice to found it.

A related lead was true as well: the position that a Standby's restarted seed could verify became the cut of a later recovery, after a switchover to that cluster.
The switchover compares both streams, so that position now ends there.

**What it costs.** A plan for restarted replicas takes a second survey, 100 ms later. `ReplicaCopy` has one more field.

**What was rejected.** Keeping every survivor with unapplied entries needs no read. But one that has really missed a role change may end with records that the
stream lacks, and would stop the partition as a fork. A read at every start would cost all restarts for the sake of a rare command.

**What remains.** The cut after a restart is at the survivor's checkpoint, or at the end of the other cluster's copy. Without either it is 0, although every row
survives. The log has no commit index, and a later leader may have replaced any entry after it: see [recovery-discards-copies](recovery-discards-copies.md).

**Tests.** `RecoverySourceScenarioTest#restarted*` and `#recoveryOfTheStandby*`.
