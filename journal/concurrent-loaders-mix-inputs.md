# One load id applied rows of two inputs

**Found by.** The author of the loader (a model), by reading. Then an independent tester (a model) of suspected bugs showed the first case on real
processes.

**Symptom.** Two loaders with one id and different files left 410 rows of one and 279 of the other, and neither could resume. After a failover that
left the partitions over 128 chunks apart, 5 s of a full load, a changed file was applied beside the old one.

**Cause.** A chunk was linked only to the number of its predecessor, so the anchor appended chunks that were in flight behind a refused one. And a
partition acknowledged a duplicate whose hash it no longer had, which the writer took for a comparison.

**Fix.** A chunk for the anchor carries the digest of its sender's earlier chunks, and the leader compares it with the end of its log. A cursor
reports which hashes it has, and partitions keep 4,096 instead of 128. If a partly saved chunk has no hash anywhere, `baton load` first reads its
input up to the most advanced partition, and compares the digest. An HTTP chunk, or one that 0.1.0 saved, is then refused. A loader also refuses a
file that changes before it is read again.

**Rejected.** Only the predecessor's hash: one equal chunk after the differing one would admit the next. One chunk at a time in the anchor: 8,192 rows
per round trip is 117,000 rows/s at 70 ms. Every hash in every partition: 70 MB per server and hour of a full load, by calculation.

**Cost.** A load's `WriteRequest` has 8 more bytes, and a `CursorResponse` 32. A long load's cursor takes up to 40 kB per replica instead of 1.3 kB,
so ended loads are released sooner. Beyond the window, the loader reads its files twice, and an HTTP load or a pipe cannot resume: it needs a replay
or a new id.

**Test.** `LoadResumptionScenarioTest.loaderWhoseChunkNumberAnotherHasTakenAppliesNothingMore`,
`LoadProducerTest.neverCompletesWithOtherContentBeforeTheHashWindow`, `LoadServiceTest.refusesAPartlyLostChunkWhoseHashNoPartitionKeeps` and
`ChunkHashesTest.windowCoversFortySecondsOfAHundredChunksPerSecond`.
`LoadResumptionScenarioTest.inputIsComparedByItsDigestIfThePartitionsAreFurtherApartThanTheirHashes` has a failover with 4,105 chunks of difference.
