# An export was called complete after a restore to before an activation

**Found by:** the simulator, in a seed with all accidents: "P7: StreamRow[...] is beyond the end of LossReport[...]".

**How it showed:** The Active's disks were restored from copies that preceded its last activation, and a forced failover followed. The final
report gave the cut as the end of the lost range, although the restore had erased acknowledged writes above it. If every partition took that
path, it said `exportComplete=true` with `lostRowCount=0`. The cuts were right, so `isLost` was true for those writes.

**Cause:** An Offline cluster [records its rollback](seal-takes-erased-position.md) when the other cluster sends it records that it has written itself.
It looked only for records of the epoch that its own stream was in. A push that began with its own later activation, and reached the cut, left no
suspension. One that began earlier left a suspension of the earlier epoch, which did not cover the cut. A snapshot did the same. The stream then
continued into the new Active's epoch before the report existed, and its tail counted as empty.

**Fix:** An Offline cluster that receives an activation of its own, as a record or in a snapshot's role history, first records a possible loss in
that epoch. The report then has no end for the partition, and `exportComplete` is false.

**Cost:** One local log entry for each such activation. No format has changed.

**Tests:** `RestoredEpochScenarioTest`, with a push and with a snapshot. Both failed without the fix.

**Not covered:** The rollback is recorded only by a leader whose role record already says Offline.
