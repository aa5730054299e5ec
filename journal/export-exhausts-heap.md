# The export of a lost tail exhausted the heap at every start

**Found by** an independent tester (a model) of the recovery commands.

**How it showed.** With heaps of 256 MiB, 64 partitions and 3 million lost rows, two of three returning servers exited with
`OutOfMemoryError` at each start. The report never became final.

**Cause.** Every leader began its export at once. Each held a decoded read of the log and a window of 4 MiB, and nothing counted the sum.
The rewinds of a rejoin did the same.

**Fix.** An export or a rewind needs a permit before its first read. A server has one per 256 MiB of heap, and grants them in order.
A holder that has made no step for 10 s while others wait discards its work and goes to the end of the queue, so a partition without
a leader in the Active stops no other. Its next timeout is twice as long, so a slow link still makes progress.

**Cost.** On a small heap, partitions export and rewind in turn, with at least two round trips each.

**Tests.** `LostRangeMemoryScenarioTest` and `PermitQueueTest`.
