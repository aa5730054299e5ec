# A replay of many small chunks exceeded the limit of a request

**Found by** an independent reviewer (a model), by reading. The simulator then showed it.

**How it showed.** A failover lost 2,400 chunks of one row each, whose keys an earlier chunk had written. The server refused the replay as malformed.

**Cause.** A write named the lost batch of every row in a page of up to 10,000. The JSON of a request may have 32,768 tokens, about 2,000 batches.

**Fix.** Keys are marked and written in groups of at most 1,024, the limit of a look-up. All writes of a partition share one producer,
so the smaller groups leave no more cursors.

**Cost.** One write per 1,024 keys instead of one per page. It was not measured.

**Test.** `ReplayScenarioTest#replayRestoresAPageOfThousandsOfChunks`.
