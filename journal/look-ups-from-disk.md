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

## What remains

- Run 50 GB in a cgroup on a dedicated disk, three times, with the last option above. The sandboxes that had the disk had no cgroup that was ours to use.
- An unknown parcel costs 115 µs on a real server, against 44 in the model. It is not profiled. By calculation, each of about 50 runs costs eight dependent cache misses, which one array of filter handles per view would avoid.
- A server with 64 GB may still have its last 48 flushes in the page cache. Reading those runs from it would save up to half of the 1.3 µs, if look-ups have not evicted them.
- Scans for `export` and `verify` still use the page cache and its read-ahead.
