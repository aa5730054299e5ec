# Write stalls behind full compactions

**Problem.** While 3 + 3 servers were filled to 17 GB each, all writes stopped three times, for 30 to 60 s, from 11 GB on.
13,778 writes reached their deadline. None was lost. Nothing above 5 GB had run before.

In each stall one server read and wrote 50 MB/s, the rate of one compaction, and the others were idle. The 8 column families
fill at the same rate, so they all become due for a full compaction together. Those run on one thread, to bound the space that
they need. But RocksDB counts a compaction that waits for that thread as a running job, so the waiting ones took every job slot.
No new file was merged, level 0 reached its limit, and flushes waited until the queue was empty. That time grows with the data:
at 1.5 TB per server it would have been about 8 hours.

| option | result |
| --- | --- |
| more threads for full compactions | rejected: each needs free space equal to its family |
| a higher limit on level 0 | rejected alone: it only moves the size at which the stall begins |
| 64 job slots, with the thread pools as the real limit | chosen; `CompactionBacklogTest` times out without it |
| 50 ms of delay per flush and file above the limit, in place of a stop | chosen too: long compactions above the last level can also occupy every thread |

With both, the same filling had no failed write, and took 679 s against 813 s. The longest wait of a concurrent write in its first
7 minutes was 3.7 s. The second run also had the limit at 96 files, not 48, and cheaper flushes.

The price of the second change is that level 0 has no fixed bound under a lasting overload. It grows with the square root of the
time, to about 500 files after an hour, and each file costs a look-up about 1 µs.
