# A released load and a lost load looked the same

**Found by.** A review (by a model) by reading. An independent tester (a model) of suspected bugs showed the wrong progress on real processes.

**Symptom.** Once its cursors were released, a complete load reported `nextChunk` 1. Conversely, a complete load whose chunks a failover had all lost
was refused as released, once a later load had been.

**Cause.** Neither has a cursor, and both opened before the partition's cutoff.

**Fix.** Before a release moves the cutoff past a load that has no cursor, the leader appends that load's opening chunk, and such a cursor is kept. So
a complete load without a cursor below the cutoff had all its chunks, and its progress says so. A cancelled load without cursors, and one whose
cursors have expired, give `CONFLICT` instead of a guess.

**Rejected.** Stopping the cutoff at a lost load: nothing could be released until somebody ran it again. Acknowledging a released load's chunks as
duplicates: their content cannot be compared. Keeping every cursor from before a failover: repeated failovers would fill the memory for 30 days.

**Cost.** One empty batch for each lost load and partition, only while the memory for cursors is scarce. No stored format changes.

**A second round.** If only some partitions lost chunks of a complete load, the others released their cursors and hashes, and running the load again got
`CONFLICT`. The first guess was that a partition cannot know what the others lost. But the loss report has the time of every cut, and only a load that
ended after the earliest can have lost anything. Each partition keeps those cursors.

**A third round.** They are still released if they are the majority of a partition's load cursors, because they would otherwise keep new loads out for 30 days.
The simulator also showed that a partition without lag can release them before the failover, so no rule for keeping cursors is enough. The record of a
complete load now has the digest of its chunks. `baton load` compares its input with that, and sends chunks only to the partitions that lack them.
It then reads its files twice, and the record has one more optional field.

**Left open.** A single chunk cannot be compared with the digest, so an HTTP caller or a pipe cannot run such a load again. Nor can a load that an earlier release has
completed. The record has no space for a hash of each of up to a million chunks. The error names the `--as-of` for a new id, and a replay restores the rows. A lost load
that the cutoff had passed before this fix is still refused, and now reports all its chunks.

**Test.** `ReleasedLoadScenarioTest.releasedLoadReportsAllItsChunks` and `completeLoadThatWasLostBeforeAReleaseRunsAgain`.
`completeLoadThatOnlySomePartitionsLostRunsAgainAfterARelease` shows the second round, and `loaderRestoresLostChunks*` the third.
`httpCallerRestoresALostChunk*` is expected to fail.
