# `complete` without `chunkCount` closed a load short

**Found by.** An independent tester (a model) of leads from earlier reviews.

**Symptom.** Five chunks were acknowledged, and a failover kept two. `complete` answered 200, and the lost chunks were then refused for ever.

**Cause.** The new Active's count was taken as the length of the load.

**Fix.** A cursor reports the epoch of its last chunk. Without `chunkCount`, an open load completes only if it has saved a chunk since the last loss:
that caller was sent back to the first lost chunk, and has continued from there. Otherwise the answer is `CONFLICT`, with the next chunk.

**Rejected.** `SEQUENCE_GAP`: a caller that has lost nothing would have nothing to send, and would retry for ever. Refusing every load that was open
at a loss: it needs a new stored field, and fails callers that have already sent the chunks again.

**Cost.** After a forced failover or a recovery between its last chunk and `complete`, a caller must pass `chunkCount`, even if nothing was lost.

**Test.** `LoadResumptionScenarioTest.completionWithoutACountIsRefusedUntilAChunkFollowsTheLoss`.
