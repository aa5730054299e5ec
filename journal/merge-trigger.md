# Merging later

## Problem

With [runs](partition-files.md), a young store without a time to live wrote more slowly than with RocksDB: 3.8 against 2.55 µs per row, and twice as slowly with 200 tables.
A profile showed no waste. A flush and a merge each cost about 1.4 µs per row, of which 0.6 is LZ4 and 0.35 the kernel's write. We merged after 12 flushes, and RocksDB after 48.

## Options

| option | result |
| --- | --- |
| no compression for runs that are merged soon | Not built. It saves about 0.45 µs by calculation, and writes 75% more to the disk. |
| a growth factor of 48 on every level | Not built. A window could have 48 runs per level, which reaches the limit at which flushes wait. |
| wait for 48 runs in the window, then merge the smallest with the highest growth | Chosen. A rewrite of 67,500 rows/s takes 95 ms of CPU a second, and 25 more filter probes for 1,500 look-ups take under 20. |
| the same, but merge at 12 runs once look-ups have read them as much as a merge costs | Chosen with it. A hot parcel or a static table would otherwise keep 47 runs for ever. |

`MergePolicyTest` counts the rewrites: at most 1.6 for the 1,700 flushes of a full-size window, before the merge that completes it, against about 2.7 by calculation before. A window never has more than 64 runs.

## Results

One table without a time to live in 64 replicas, with a heap of 1 GB. Three alternating runs on three cores of a busy machine, in µs of process CPU:

| | RocksDB (39e52b9) | merging after 12 | merging after 48 |
| --- | --- | --- | --- |
| per row, 10.5 million rows; neither has merged yet | 1.87, 1.75, 1.79 | 2.99 in one run | 1.67, 1.92, 1.60 |
| per look-up afterwards | 91, 103, 87 | 18 | 24, 33, 27 |
| per row, 30 million rows; both have merged | 4.55, 4.78, 4.34 | | 2.49, 2.65, 2.56 |
| MiB on disk afterwards | 3,164-3,218 | | 4,015-4,017 |

The larger store takes a quarter more space, because a merge below one write buffer uses LZ4 and RocksDB's used zstd. Its next merge uses zstd.

The scale model, one run of each at the same time: compaction fell from 5.0 to 4.7 µs and from 457 to 403 bytes per row. A cached look-up rose from 156 to 173 µs, and one of an unknown parcel from 47 to 49.
I had expected a whole rewrite less, 170 bytes. The model gives each replica 38 times its real look-ups, which may trigger merges; that is not established.

## Many tables

`TablesBenchmark` with 200 tables in 64 replicas gives each run 23 rows. At 250,000 rows/s on a busy machine, in µs per row and MiB written:

| step | CPU | written |
| --- | --- | --- |
| RocksDB, which shares its files between tables | 3.0 | 1,152 |
| before | 8.9 | 5,299 |
| the trigger above | 8.2 | 4,453 |
| tiny runs also wait, for 12, and a merge takes the whole level | 8.5, 6.4 | 4,922, 3,005 |
| sparse files may waste 1/8 of the store | 6.7, 6.6 | 2,981, 3,087 |

I first blamed the manifest, which takes only 0.6 µs. A log of the jobs showed the cause: segments that merged one flush apart left that flush's file half used, moving its runs merged them early,
and that left further files half used. The earlier figure of 5.4 to 6.5 was of unthrottled runs, in which compaction fell behind and so merged more widely.

## Late rows

A complete window merged whenever its runs were 1.25 times the largest, with zstd. A load of old scans into a table with `--ttl-column` would therefore be merged again after nearly every flush: about 17 rewrites for 1,000 flushes, by calculation.
Late runs now wait until the end of a period of 1/16 of a window. The test counts fewer than 2.

## What followed

200 tables still cost twice as much as with RocksDB, because 12,800 segments had to merge after 12 flushes. [Packed runs](packed-runs.md) ended that.
