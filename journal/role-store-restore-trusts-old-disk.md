# After a restore of the role store, one old disk lost acknowledged writes

**Found by** an independent tester (a model) of replicas and disks, on real processes.

**How it showed.** One server returned on a copy that was taken after a clean stop, and the role store was restored from the servers' files. With a lagging third replica,
it formed a quorum. All 40 strong reads were stale, also after the intact server had returned, and nothing was reported.

**The cause.** A stop marker counts because any later run would be in the role store. The restored record came from the copy's own file, so the copy confirmed itself.

**The fix.** A restored record names no current disk. What the file knows becomes an earlier observation, which can still convict a disk. Against such a record, a server
starts as after a crash: it keeps its members, and they [wait for the other voters](restored-disk-forks.md) and [the Standby](restored-majority.md).
The same rule fixes [the opposite mistake](role-store-restore-distrusts-stopped-cluster.md). The record also has the topology's generation, not the file's, so that an old copy cannot found a group twice.

**What it costs.** The first start after a restore needs all replicas of a partition and the Standby, or `recover`, even after a clean stop. No format changes.

**Test.** `RestoredRecordScenarioTest#oldCopy*`.
