# Unchecked skips crashed servers, and dropped another load's rows

**Found by.** An audit (by a model) by reading, and then an independent tester (a model) of suspected bugs on real processes.

**Symptom.** Two skip batches for each of 100 unopened loads ended two servers, and again at each start. One skip for an open load made it complete
with 100 of its 300 acknowledged rows.

**Cause.** A replay moves a load's cursor over the chunks that it has restored, with a batch that was exempt from the load's checks. Nothing tied that
batch to a loss. Applying it allocated an array that is indexed by the sequence: 10 MB for the highest. An empty chunk without a content hash had the
same effect on a load, because its duplicate is never compared.

**Fix.** No caller can supply such a batch. A `SkipRequest` names a row of a loss report's export, which only servers can write, and the leader builds
the batch from that row. A chunk needs a hash. A gap that a log already holds starts a window of hashes, and takes no memory.

**Rejected.** Requiring an open load: a complete load's chunks can be lost too, and the victim's load is open.

**Cost.** One look-up for each skipped chunk, and a new message.

**A second round.** The first fix still let a caller with only `load` skip a chunk that a failover had really lost: an export key can be guessed, and
the leader supplied the hash, so the load's own copy was then acknowledged without its rows. The request must now have the chunk's hash. A caller
that knows it has read the export or has the input, and could as well send the chunk without rows: a partition gets only its part of a chunk, and
cannot check the hash of the whole. Checking the replayed rows on the leader was not built for that reason. [Both checks exist now](chunk-without-its-rows.md).

**Test.** `InvalidRequestScenarioTest.chunkThatNoFailoverHasLostCannotBeSkipped`, `LoadResumptionScenarioTest.lostChunkCannotBeSkippedBeforeItsReplay` and
`ChunkHashesTest.storedSkipOverAMillionChunksTakesNoMemoryForThem`.
