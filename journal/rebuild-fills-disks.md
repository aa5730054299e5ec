# The rebuild of a dead server filled the other disks

**Found by:** an independent tester (a model) of the storage layer.

**How it showed:** Four servers had disks that were 90% full. Within 15 s of the rebuild of one, two others exited with `No space left on
device`, and again at each restart.

**Cause:** Only the admission of writes knew the reserve. A snapshot to a follower, a follower's catch-up from the log, a merge, a rewind
and a salvage all wrote without a check.

**Fix:** `DiskSpace`, which heartbeats now carry, gives each writer a level. A new replica stops at 1.25 times the reserve, so that it never
blocks writes; acknowledged rows for a voter stop at a quarter of it. A snapshot that reaches its level is discarded, and repeated after a
growing delay, with the problem `COPY_LACKS_SPACE`. An increment also needs the space for its merge. A leader holds back committed entries
with rows from a member without space. The rows of any unfinished snapshot are now freed after 60 s without an offer, and at a restart;
before, they stayed until the next snapshot, and kept their TTL windows.

**Rejected:** Waiting at the reserve with the partial copy blocks the writes of all the server's partitions. Dropping entries at the
receiver makes the leader resend its window at each heartbeat.

**Cost:** Heartbeats are 23 bytes longer. A copy that never fits is repeated every 2.5 to 5 minutes. The balancer still chooses targets by
their number of replicas.

**Still open:** Discarded rows are freed late while the server itself offers a snapshot, for up to 2 minutes. In a column family that they share
with other rows, they need a compaction, for which a nearly full disk may lack the space.

**Tests:** `DiskSpaceScenarioTest#rebuild*`, `#returningServer*` and `#rowsOfAnAbandonedSnapshot*`.
