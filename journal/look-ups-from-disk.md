# Look-ups from the disk, on a real server

## Problem

The store of runs had been measured only in a model whose indexes fit into the processor's cache, and whose latencies were void. A look-up read its blocks one after the other,
and index pages loaded only on demand, so a restarted server and a Standby were cold.

## Method

`benchmarks/large-server` filled one server to 50 GB in 33 minutes, with a heap of 1 GiB and memory for 2.5 GB. [Another entry](sizing-runs.md#one-server-with-20-times-its-memory) has the setup, and later figures.
No cgroup was ours to use, so the script evicts the server's files when resident and cached bytes approach the limit. Their highest sum was 2.37 GB. I took that to be stricter than a real limit, which keeps
recently used pages, but [it is not](#under-a-real-limit). The machine's load average was 65 to 140, and the server shared three cores with its client, so CPU times and counts are more reliable than latencies.

## Each change by itself

Each run began with SIGKILL, an eviction and a start, on the same 53 GB. Then came 16 s of 1,500 look-ups/s without writes, of which the second half has the latencies. Three rounds, alternating:

| | before | with `IndexLoader` | and with `ReadAdvice` |
| --- | --- | --- | --- |
| read calls per look-up | 4.7 | 4.3 | 4.3 |
| KB from the disk | 52, 51, 51 | 28, 28, 28 | 28, 27, 27 |
| CPU in µs | 330, 334, 328 | 302, 323, 282 | 241, 248, 232 |
| p50 in ms | 1.4, 1.5, 2.0 | 1.2, 2.1, 1.3 | 1.1, 1.7, 1.0 |
| p99 in ms | 16.9, 9.3, 12.3 | 9.4, 14.3, 13.3 | 8.6, 10.2, 9.7 |

Under 67,500 rows/s, the p99 was 51, 13 and 18 ms before, and 11.1 and 10.8 ms with both changes. The third run was dropped at the limit of the disk space. These also differ in [their merges](merge-trigger.md):
the new build had none to do. The target of 10 ms is missed by about 1 ms, and a merge may add to that.

## Options for overlapping the reads

| option | result |
| --- | --- |
| a thread for each block | Not built. Four to seven hand-offs would cost more CPU than the rest of a cached look-up. |
| io_uring | Not built. It needs a ring for each thread, and many containers forbid it. |
| `posix_fadvise` for all blocks but the first, then the same reads as before | Chosen. It runs only while `DiskReadProbe` sees disk reads, so cached look-ups pay nothing. The JDK hides file descriptors, so each call opens the file again. |

## Wrong guesses

- I expected the three further system calls per block to cost CPU. They saved a fifth, presumably because the thread sleeps once instead of four times.
- The prototype had halved the time. Here the p50 fell by a fifth, because this disk answers in 0.1 ms. A slower one should gain more; that is not measured.
- The first runs had a p50 of 5 ms and a p99 of 15 to 130 ms with either build. Look-ups waited in the client's event loop, behind batches of 675 rows. They now have their own client.
- Evicting twice a second discarded the kernel's read-ahead of 8 MB, so compactions read 8 GB in 50 s. The script now evicts only near the limit.

## The scrubber and the conversion

`RunScrubberTest` runs the real scrubber in simulated time, without its minimum rate, for 16 windows of 77 replicas. With times to live of 2 and 30 days, and without one, it read every run within its life or a week.
With 12 hours it missed runs, because the rate assumed a life of 12 hours and the shortest is 10.5. The floor is now 9 hours. Each start also began a new pass in random order, so frequent restarts could miss a run for ever; the position is now saved, and the test has a restart every two days. It has not run on a real server of that size: the first pass starts after an hour.

The conversion from RocksDB now has a test with power losses at random operations, which found nothing, and one with real read errors. It retries after those.

## Under a real limit

The question for a separate machine was whether the emulation hides anything. One of 8 cores ran the server in a cgroup of 2.5 GB, with the 17 GB that its disk had room for.
Five runs of 25 s under writes had a look-up p99 of 67, 54, 1,524, 14 and 1,622 ms, and one after a restart 22. The first also had the filling's merges. Of the worst two, one had a sync of 1.3 s, and in the other the host withheld a core.

The counters showed what the emulation had hidden. The disk's read-ahead is 8 MB, and a merge has up to 48 cursors, so the kernel read pages that it evicted unread: 13.6 GB in 35 s. The sampler read 8 to 27 MB/s.
The server's other threads read up to 130 MB, presumably the JVM's own evicted code.

| option | result |
| --- | --- |
| `POSIX_FADV_RANDOM` on each run file | Not built. The JDK hides the descriptor, and merges would still evict the look-ups' pages. |
| direct reads while look-ups wait for the disk | Not built. The filling had no look-ups, and read as wastefully. |
| direct reads for compactions and samples once the store exceeds the index cache | Chosen. Small stores keep their cache hits. Samples of a large store are 15 s apart instead of 2. |
| also direct writes, and compaction at three times the flush rate instead of six | Built, but the machine was gone before its run ended. Direct writes would leave the newest rows uncached. |

| | cached reads | direct reads |
| --- | --- | --- |
| **50 GB, emulated, on a quiet machine, alternating runs of 30 s** | | |
| GB that compactions read | 12.3, 5.3, 5.1 | 1.7, 1.5, 1.6 |
| their CPU seconds | 39, 24, 25 | 25, 20, 25 |
| MB that samples read | 1,191, 893, 1,237 | 103, 114, 87 |
| look-up p99, ms | 5.3, 6.8, 12.9 | 6.4, 5.7, 9.7 |
| **17 GB in the cgroup, one run of 55 s each** | | |
| GB that compactions read; samples | 5.2; 0.47 | 3.4; 0.07 |
| look-up p50; p99, ms | 3.9; 28 | 1.9; 20 |
| p99 of a single direct read by another process, ms | 12.6 | 7.8 |
| cores that the host withheld | 1.7 | 1.1 |

The reads fell as intended. The latencies do not prove a gain: the hosts' steal explains as much, and it was 11 s in each of the last two runs at 50 GB.
**The target of 10 ms is met under the emulation, and not in the cgroup.** There one read of the disk alone had a p99 of 7.8 ms, and a look-up waits for the slowest of four.
In an earlier local run, the server's collections accounted for under a fifth of the look-ups above 10 ms.

**The scale model's compaction rose from 4.7 to 6.1 µs per row**, in two runs at the same time that differed only in the size of the cache, and so in their reads. I guessed that its small runs pay for the doubling of the read size,
but a first read of 64 KiB gained nothing, and was taken out. Then I blamed the skipped syncs, but with them it was 6.0 against 4.8.
What is left is the disk read itself: with cached reads, the model's machine had all inputs in memory. The real servers above had not, and their compactions' CPU did not rise.

## The slowest look-ups under a real limit

The question for a separate machine was whether the look-ups above 10 ms wait for the disk, for reclaim, for evicted code or for collections. It had 8 shared cores, and **24 GB of free disk, so 50 GB could not run**.
Each run had 1,500 look-ups/s and 67,500 rows/s, and no wrong answer. Two processes outside the cgroup were the controls: one slept for 1 ms, and one read 8 KiB from the disk. Pauses came from the safepoint logs.

**With a limit of 2.5 GB**, a heap of 1 GiB and 13 to 15 GB of rows, in runs of 15 to 25 s:

| | look-up p99, ms | p99 of the control's read, ms |
| --- | --- | --- |
| no writes | 2.7 | 0.4 |
| writes | 4.2 | 0.5 |
| and the filling's last merges, while the host withheld a core | 8.1 | 1.1 |
| and the merge of a complete window: two runs; a third with a profiler | 4.8, 5.7; 10.2 | 0.8, 1.0; 1.0 |
| the same with direct writes | 4.8 | 0.9 |
| the same with compaction at three times the flush rate, not six | 4.4 | 0.7 |
| the same with both | 4.4 | 0.7 |

So neither reclaim nor eviction explains the earlier 20 ms. That machine's disk had a p99 of 7.8 ms by itself. The two changes gain less than the runs differ, and were not kept.

**With about 20 times the limit**, the heap was 256 MiB. A time to live of 28 minutes gave a steady state with nine windows. A run of 210 s has one whole cycle of merges. The shorter ones differ in their phase, and in the threads for look-ups.

| limit; rows, GB | threads | s | p50; p99, ms | cores withheld | p99 of the control's sleep; read, ms | look-ups above 10 ms | of those, during a stall of the sleep; a collection; a slow read; none |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9; 20.2 to 20.0 | 4 | 210 | 1.8; **26.8** | 0.18 | 1.7; 1.3 | 3.0% | 54; 7; 5; 33% |
| 0.9; 20.0 to 17.9 | 4 | 210 | 2.1; **12.7** | 0.26 | 2.1; 1.5 | 1.8% | 20; 18; 8; 52% |
| 0.9; 17.9 to 17.4 | 4 | 210 | 1.5; **7.4** | 0.05 | 1.3; 0.9 | 0.6% | 2; 28; 34; 30% |
| 0.85; 17.4 to 18.0 | 12 | 45 | 1.6; 5.5 | 0.19 | 1.2; 0.6 | 0.2% | 0; 25; 0; 62% |
| 0.85; 18.0 to 18.7 | 4 | 45 | 1.6; 7.3 | 0.08 | 1.5; 0.9 | 0.4% | 5; 33; 2; 47% |
| 0.85; 18.7 to 16.9 | 12 | 45 | 1.9; 10.4 | 0.13 | 1.9; 1.8 | 1.1% | 9; 25; 16; 45% |
| 0.85; 16.9 to 17.5 | 4 | 45 | 1.9; 9.3 | 0.12 | 1.7; 1.1 | 0.9% | 21; 25; 4; 44% |
| 0.85; 17.5 to 18.4 | 12 | 45 | 2.7; 18.6 | 0.54 | 3.0; 2.5 | 4.3% | 31; 9; 6; 47% |
| 0.85; 18.2 to 14.4 | 4 | 45 | 2.6; 20.2 | 0.64 | 2.9; 2.5 | 5.5% | 28; 9; not recorded |

**The target of 10 ms is met in one of the three long runs.** In the short runs, the p99 rises with the delay of the control's sleep, which touches neither the server nor its cgroup. So the host's CPU is the largest cause that was found.
A control sees only the stalls of its own core, which may explain the look-ups that coincide with nothing; that is not established. The rest of each row, 1 to 13%, coincides with a major page fault, presumably of the JVM's evicted code.
The small heap has 1.3 collections a second, against 0.2 with 1 GiB. I had guessed that four threads queue the look-ups, but twelve gained nothing.

A look-up took 5.8 to 6.0 reads in the long runs, or about 6.5 for a known parcel, whose scans are in six or seven windows.
The server was ready 3.2 to 4.5 s after each of these starts, with no cached file. Of 14 starts with 1 GiB, 12 took 3.4 to 4.7 s, and two in a period of slow answers 6.2 and 13.5.

## CPU

A profile of an unknown parcel on that machine, at 118 µs with about 30 runs:

| part | share |
| --- | --- |
| the reader thread's sleep, and waking the owner thread | 41% |
| 0.3 disk reads for false positives of the filters | 20% |
| the filters' cache misses | 17% |
| the rest of the pass over the runs, mainly a second search of each page table | 15% |

In the scale model, 30% of compaction was its direct reads. A third of that is the writeback that they force, because the model skips its syncs. Compression was 40%.

Each line below is the scale model of both builds at the same time, on three cores of a busy machine. Figures are means in µs.

| change | cached | unknown | its reads | compaction per row |
| --- | --- | --- | --- | --- |
| one search per page table, from the hash's share; merges take cached index pages, and start with 64 KiB | 193 to 179 | 68 to 58 | 0.34 to 0.35 | 6.65 to 5.93 |
| that, and 16 bits per hash in runs without zstd, with a probe without branches | 194 to 177 | 60 to 46 | 0.31 to 0.11 | 6.61 to 6.24 |
| only the third change: a merge reads a run of up to 4 MiB from the page cache, if `mincore` finds it there | 179 to 201 | 56 to 60 | 0.12 to 0.11 | 6.62 to 5.46 |
| all three | 222 to 194 | 84 to 57 | 0.38 to 0.11 | 7.06 to 5.35 |
| all three, again | 181 to 172 | 57 to 49 | | 6.79 to 5.00 |
| all three, one build after the other; a full disk had ended the pair before | 153 to 181 | 50 to 55 | | 5.63 to 4.38 |

- The third change does not touch look-ups, so its line shows their noise. Only the fewer reads and the cheaper compaction exceed it.
- The model's page cache has every flushed run. By calculation, a full-size Active has 40% of them, and a Standby 90%.
- Compaction writes 3 to 7% more bytes now. I guess that it falls behind less, and so merges less widely.
- The larger filters take 0.75 bytes more per row, for at most an eighth of the rows of a table with a time to live.

The real server ran three alternating rounds, on the same files with the new filters. So they show only the first change, and no gain beyond the noise:

| µs per look-up | before | after | filters on the owner thread, e824dbb8 |
| --- | --- | --- | --- |
| reader threads: cached | 190, 205, 223 | 200, 171, 175 | 177, 186, 183 |
| unknown | 71, 88, 118 | 82, 99, 79 | 17, 17, 22 |
| the owner thread's whole time: cached | 129, 129, 147 | 118, 87, 116 | 113, 143, 127 |
| unknown | 116, 129, 146 | 104, 89, 125 | 93, 121, 138 |

**An unknown parcel misses its 50 µs there**, because the two hand-offs alone cost 48. Probing on the owner thread avoids both and meets it, but was not kept. Every other key pays for the probes there too,
up to all of them for a new parcel, and at high rates batches already share the hand-offs. The owner thread limits a server, and a tenth of the look-ups would save 65 µs of other cores. Its cost at such a rate is not measured.

**Compaction took 5.4 to 5.7 µs per row** in the three long runs, against a target of 5. Their write buffer of 16 MiB makes runs as small as the model's, and their page cache had no room for them.

### Tables without a time to live

`RowStoreBenchmark DIR 1310720 1024 none` with a heap of 1 GB, in three alternating runs. The new files are larger, because a merge below a write buffer uses LZ4.

| | 39e52b9 | 29d8570c |
| --- | --- | --- |
| µs per written row | 2.56, 1.93, 2.70 | 1.33, 1.72, 1.56 |
| µs per look-up; of an absent key | 58, 83, 71; 15, 30, 22 | 20, 24, 19; 7, 8, 5 |
| MiB on disk | 1,033 to 1,090 | 1,520 to 1,609 |

## What remains

- Run 50 GB under 2.5 GB on dedicated cores and a dedicated disk, three times. No machine with such a disk had a cgroup that was ours to use.
- A server with little page cache has a major page fault about once a second. `mlock` would keep the JVM's code, but needs a higher `RLIMIT_MEMLOCK`.
- Each direct read opens its file again, which is 5% of a compaction.
- Scans for `export` and `verify` still use the page cache and its read-ahead.
