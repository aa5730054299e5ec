# A returning follower replayed all snapshots from the log at once

**Found by:** an independent tester (a model) of recent fixes.

**How it showed:** Two servers of a Standby installed eight increments while the third was down. It returned with space for their rows and several
merges, filled its disk, and stayed so after a restart.

**Cause:** A snapshot from the other cluster goes through the Raft log, and only its fetcher checks the disks, those of the live replicas. The third
server received the committed entries of all partitions together, and could discard none of them.

**Fix:** If a replica has been dead since a snapshot's staging began, the others checkpoint and truncate their logs through its installation at once.
The returning replica then fetches a snapshot of its own, which reserves its merge and is discarded if it does not fit. Full snapshots follow the same rule.

**Rejected:** Reservations for replayed rows: half-staged snapshots would then wait for each other. Truncating during the staging: a snapshot with staged
rows cannot be incremental. Truncating without a dead replica: a follower that is a moment behind would copy everything again.

**Cost:** One more checkpoint, and a scan of the partition for the returning replica.

**Remaining, by reading:** A replica that returns during the staging replays the entries so far, and the fetcher does not count those that it still lacks.

**Test:** `SnapshotSpaceScenarioTest#followerThatMissed*`.
