# `complete` without `chunkCount` closed a load short

**Found by.** An independent tester (a model) of leads from earlier reviews.

**Symptom.** Five chunks were acknowledged, and a failover kept two. `complete` answered 200, and the lost chunks were then refused for ever.

**Cause.** The new Active's count was taken as the length of the load.

**Fix.** A load's record has the epoch in which it opened. Without `chunkCount`, an open load completes only if that is not before the last loss.
Otherwise the answer is `CONFLICT`, with the next chunk.

**What failed.** The first fix took a chunk that was saved since the last loss as proof that the caller had continued from the first lost one.
[A replay](complete-after-replay-closes-load-short.md) broke that, and so did a stalled attempt of that chunk, as the simulator showed. No server can tell
such an attempt from a new one.

**Rejected.** `SEQUENCE_GAP`: a caller that has lost nothing would have nothing to send, and would retry for ever.

**Cost.** After a forced failover or a recovery between the opening and `complete`, a caller must pass `chunkCount`, even if nothing was lost or it has sent
the chunks again. After any loss, so must the caller of a load whose record has no epoch: one of an earlier release, or one that was created again from its cursors.

**Test.** `LoadResumptionScenarioTest.completionWithoutACountIsRefusedAfterALoss` and `stalledAttemptOfALostChunkDoesNotCloseTheLoadShort`.
