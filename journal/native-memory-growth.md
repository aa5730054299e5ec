# Native memory grew in long runs, and the heap stepped up

**Found by:** the long run in [ageing](ageing.md), by a model: 0.3 MiB a minute outside the heap, and one step of 45 MiB in it.

**Measurement:** `benchmarks/ageing` with one server per cluster, TLS, heaps of 512 MiB and 32 cores at a load average of 30 to 180. Each minute,
after a trim, Native Memory Tracking, `malloc_info` and `smaps` were sampled. The table has the medians of two servers, in MiB.

| minutes | 7 to 12 | 17 to 25 | 31 to 38 | 7 to 10, with 4 arenas |
| --- | --- | --- | --- | --- |
| resident outside the heap | 422, 404 | 437, 422 | 453, 433 | 325, 327 |
| allocated by `malloc` | 227, 226 | 227, 228 | 227, 228 | 228, 227 |
| code and classes | 90, 89 | 91, 90 | 91, 91 | 92, 90 |

**Cause of the growth:** Nothing leaks: the allocated bytes are level from minute 7, when the block cache of 128 MiB is full. glibc had 200
arenas, with 690 and 785 MiB for 180 MiB of allocations. As cache blocks are replaced, ever more of those pages hold a live chunk, and a trim
returns only whole free pages.

**Fix:** The launcher and `local up` set `MALLOC_ARENA_MAX=4` unless it is set. That took about 90 MiB off at equal allocations.

**Result:** `benchmarks/ageing --minutes 70` then ran 3 + 3 servers with 4 arenas, on 8 cores of their own, with 24 switchovers and 9.2 million checked writes. The largest
server had 334 MiB outside the heap at minute 21, 328 at minute 71, and at most 358 in between. The earlier slope would have added 15 to 50 MiB. That is one run.

**Not shown:** The cost of contention for the arenas was not measured.

**Cause of the step:** `ChunkPool` keeps the chunks of up to three write buffers, which is 72 to 96 MiB of that heap. They are
allocated when flushes first fall behind, as on that overloaded machine, and the run ended with 72 MiB of byte arrays. It is the row store's
budget, so it stays. A store with buffers of 28 MiB had a live heap of 32 MiB while its flushes kept up, 84 MiB after one backlog, and 84 MiB
after two more. The original run left no heap dump to confirm it.

**Native TLS buffers** are in no budget of their own. The limits on connections bound them, and since [the handshake queue](restart-storm.md) a limit on unfinished handshakes, which need no certificate.

**Wrong guess:** zstd contexts and direct buffers. The latter stayed at 7 MiB.

**Test:** `LauncherTest` checks the setting. No test shows the growth, which takes half an hour.
