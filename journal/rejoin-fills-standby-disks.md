# A rejoin filled the Standby's disks, and never ended

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed:** With a reserve of 64 MiB, a `rejoin` from beyond the log took all three disks to the last byte within 10 s. One server
exited, and the others showed `APPLY_STALLED` for good, with 320 MiB of log files each.

**Causes and fixes:**

- Each increment checked only the space of its own merge. Concurrent merges then all stopped halfway, and a merge frees its input only at
  its end. `MergeReservations` sums them, heartbeats carry the sum, and a snapshot that would take that space is discarded and repeated.
- A leader knew its followers' free space half a second late, and stored each row twice. `CopyPacer` counts the recent appends against
  the space above the floor, so a snapshot, a rewind and the stream slow down as they approach it.
- The log kept four spare files of 64 MiB on a full disk, and zero-filled new ones with the space that a flush needed. Within the reserve
  and the unflushed rows, it now creates none, and deletes all but one.
- For 250 ms after a flush, its rows counted neither as buffered nor as stored. The row store now measures the free space after each flush.
- A merge that waits for space now reports `COPY_LACKS_SPACE`.

**Wrong guess:** That the overrun and the spares were the whole cause. With only those fixed, no server exited, but the merges still waited
for each other.

**Rejected:** Dropping entries at a follower without space would also block the records that let rows expire. Merging one increment at a
time depends on the first one's input being freed, which needs a compaction if it shares files with live rows.

**Cost:** Heartbeats are 8 bytes longer. Each Standby server appends at most a sixth of the space above the floor in 0.5 to 1 s, which matters
only within a few GiB of it. A running merge keeps its whole reservation, so a rejoin on tight disks repeats some copies: the
tester's case took 40 s.

**Still open:** Reservations are not stored, and the stream and clients' writes do not observe them. A merge whose space they or other files
have taken waits, with `COPY_LACKS_SPACE`, until space is added. `SnapshotSpaceScenarioTest#streamLeaves*` is an expected failure. A running
merge keeps its whole reservation, so observing it would refuse writes for which there is space. No fix was tried.

**Tests:** `DiskSpaceScenarioTest#rejoin*` and `WriteAheadLogTest#sparesGiveUp*`.
