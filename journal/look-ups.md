# Look-ups in the row store

**Problem.** On one slice of the full load, a look-up cost about 110 µs on the reader threads, 60% of it in RocksDB's seek.
With data beyond memory, look-ups had a p99 of 58 ms.

The figures below come from `LookupBenchmark`: 480,000 parcels of 4 rows in 40 sorted runs (264 MB), and a block cache of 64 MiB.
The machine had 32 cores and a load average of 35 to 135, so only the comparisons mean anything.

## CPU: no change was kept

Separate processes differed by a factor of two. So one process opened a store per variant and alternated among them, six times.
The table has the reader threads' CPU time in µs: the median, and the range. Half of the batched look-ups are of absent keys.
A cold look-up runs alone, after 32 MiB of other memory have been written.

| variant | batched | cold | cold, absent key |
| --- | --- | --- | --- |
| 40 runs | 82 (71-106) | 419 (357-507) | 316 (254-372) |
| filters and indexes of level 0 pinned | 83 (73-112) | 392 (308-505) | 276 (242-331) |
| idle iterators never closed | 78 (55-110) | 418 (296-440) | 311 (213-333) |
| both | 71 (59-88) | 387 (310-418) | 261 (238-303) |
| 4 KiB blocks | 97 (81-111) | 451 (403-551) | 336 (299-372) |
| 12 runs | 54 (45-60) | 322 (264-373) | 218 (195-238) |
| second process: 40 runs | 83 (60-105) | 443 (342-471) | 329 (262-369) |
| second process: 4 runs, each with a row of every parcel | 44 (34-47) | 292 (272-351) | 167 (136-209) |

- **Pinning** (`setPinL0FilterAndIndexBlocksInCache`) was expected to be the large gain. It gains 0 to 13%, within the noise, and
  fetching filters is only 5% of the slice's profile. Pinned memory would grow with the number of time windows.
- **Idle iterators** keep replaced files on disk, and keeping them gains 0 to 5%.
- **Fewer runs** gain a quarter to a third, an extrapolated 25 to 37 µs on the slice. They need at least one more rewrite, at 2 µs
  per row. A server there stores 45 rows per look-up, so that is 90 µs, and as much again on the Standby.
- **Skipping files by filter before the seek** was not built. The 4 runs bound its gain: a third to a half, less the cost of probing
  40 filters. RocksDB's Java API cannot restrict a pooled iterator to some files, so the store would have to merge the files itself,
  with their deletes, compactions and damage. It is the most promising design that remains.
- **Skipping the files when the buffer fills the page** gives wrong answers, and was not built. A file can have a key that sorts before
  the buffered ones, or a higher version of one of them, because loads and links write old versions.

## Data beyond memory: more threads, while reads wait for the disk

Four threads each ran up to 32 look-ups in sequence, so at most four disk reads overlapped. Now each thread reads its `read_bytes`
from `/proc` after every 256 look-ups. From 512 bytes per look-up, batches are split over a second pool, with one thread per 128 MiB
of heap and 32 at most. Without `/proc`, the first pool does all the work.

Two designs were rejected without a run. A large pool for all look-ups would let cached ones take every core from the owner thread.
Elapsed time as the signal would add threads just when the cores are saturated.

Another process evicted the files from the page cache every 100 ms. Three alternating runs of 4 s without writes, in ms:

| look-ups/s | | before | after |
| --- | --- | --- | --- |
| 1,000 | p50 | 1.1, 1.7, 1.4 | 1.5, 1.6, 1.4 |
| | p99 | 9.7, 22, 7.3 | 11, 14, 8.9 |
| 5,000 | p50 | 3,749, 535, 2,945 | 4.1, 1.5, 3.2 |
| | p99 | 5,392, 1,181, 6,442 | 46, 11, 41 |

So it removes the saturation, and gains nothing below it. The target of 10 ms is not met here, and the run on real servers was not repeated.

With cached data, batched look-ups cost 123 µs (92-142) before and 118 (105-139) after, in seven alternating runs. Their p99 at 5,000/s
followed the machine's rising load, and shows nothing: 22, 96 and 422 ms before, and 37, 449 and 157 after.

## Queues

The first 10 rows behind 2 million tombstones, with the unchanged [cache of empty ranges](empty-ranges.md). Six runs, in ms; the last
three alternated with the control, at a higher load average.

| | 2 million tombstones | control: none |
| --- | --- | --- |
| the first poll | 1,838, 1,606, 1,583; 3,247, 2,676, 2,473 | 6, 9, 10 |
| repeated polls, p50 | 0.19, 0.42, 0.24; 0.12, 0.09, 0.11 | 0.10, 0.05, 0.04 |
| repeated polls, p99 | 3.2, 2.9, 2.7; 4.2, 4.8, 1.2 | 3.5, 2.5, 0.9 |
| another table alone, p99 | 4.3, 4.6, 22; 14, 32, 19 | 13, 14, 14 |
| another table beside 512 pollers that never pause, p99 | 53, 60, 103; 114, 138, 68 | 79, 38, 58 |

Repeated polls meet the target of 10 ms. Pollers that saturate the readers delay other tables even without tombstones, because all tables
share one queue; tombstones about double that delay. A fair queue per table was not built.
