# A few writes to other partitions froze a rejoin's snapshots

**Found by:** an independent tester (a model) of recent fixes, as a regression of [the pacing of copies](rejoin-fills-standby-disks.md).

**How it showed:** The snapshots stopped 6 MiB above the floor while a client wrote 15 tiny rows a second. They neither continued nor were discarded.

**Cause:** Near the floor, a snapshot gets one page after each pause, so that it reaches the floor and fails. Any append of the server ended the pause,
also that of another partition's stream.

**Fix:** Only the pages of snapshots end it. It costs nothing.

**The tester's case** no longer freezes, but with its 230 MiB the last partition did not fit beside [discarded rows](dropped-table-frees-no-full-disk.md). With 270 MiB,
the rejoin ended after 90 s, and without the fix only after the writes had stopped.

**Test:** `SnapshotSpaceScenarioTest#snapshotThatDoesNotFit*`.
