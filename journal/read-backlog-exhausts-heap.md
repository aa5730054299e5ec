# A backlog of reads exhausted the heap

**Found by.** An independent tester (a model) of the storage.

**Symptom.** With a slow disk, 5,000 gets a second beside 10 MB/s of writes ended a server with a heap of 256 MiB within a minute.

**Cause.** A queued read retains the write buffers of its segment, which were no longer counted once flushed. The queue was limited only by a count
per partition.

**Fix.** A write buffer counts towards the row store's overload until its last reference is released. That alone would let reads pause the writes, so
`ReadBudget` also refuses new look-ups or scans while 64 of them have waited for over a second. It also bounds the keys of all accepted reads, and the
number of salvage reads.

**Cost.** Reads get `OVERLOADED` earlier. Each costs a clock read and a map entry, which was not measured.

**Test.** `ReadQueueTest.flushedBuffersCountAsOverloadWhileAReadRetainsThem` and `ReadBudgetTest`.
