# Each partition owns its files

## Problem

A server of the 30 TB deployment holds 11 billion rows in 77 replicas. A model of the RocksDB store at 1/100 of that size showed:

- A look-up of a parcel's history took 705 to 886 µs of CPU from the page cache, and 7 to 15 disk reads. 7,500 a second would need all of a server's cores.
- Compaction took 11.4 µs per row and replica, which no benchmark had counted.
- Files could not move. Partitions shared column families, and each key began with a server-local id. A copy went row by row, at 80,000 to 300,000 rows/s.
- A copied replica lost its expiry windows, and its files were never merged.

## What needed no new format

These landed first, in `78c998ac`. Those that concerned RocksDB went with it.

| failure | cause | fix |
| --- | --- | --- |
| A copy lost its windows. | The store learned a table's expiry rule only from a live keyspace, and an empty server has none. | Each write of a snapshot declares the rule, with a time of 0. |
| Its files were never merged. | They overlap nothing, so RocksDB ingested them into the last level, as one sorted run. | Merge 24 adjacent small files. Runs are now counted by number, whatever their keys. |
| A monthly rewrite | RocksDB's defaults | Both options set to 0. |
| 21 GB of indexes, 2 GB of cache | The cache followed the heap. | 40% of the memory outside it. |
| The scrubber missed half of the files. | A fixed 4 MiB/s | The rate follows each file's lifetime. |

Pinning RocksDB's metadata was not tried by itself. Design B below has it.

## Options

The rule was to keep the library unless our own files won by a factor of two on this job.

- **A. Shared column families:** the store as it was, with the fixes above, so with a cache that holds all its indexes.
- **B. RocksDB with a column family per partition and window**, which `exportColumnFamily` could move. It got the best case: whole filters and indexes
  in memory, 4 KiB blocks, pooled iterators, our merge rule through `compactFiles`, LZ4 until a window is complete, and no removals, drops, garbage sampling or damage handling.
  `SstPartitioner` was not built: it does not split output to level 0, and a file that is moved out of a shared family still has that family's sequence numbers.
- **C. Immutable runs that we manage**, as [the format](../docs/formats/rows.md) describes. It was compared as production code.

All three ran behind the same write buffers and reader threads. Commit `1f3dc9a6` has them all: `benchmarks/scale-model DIR -Dengine=shared`, `partitioned` or `runs`.

### The model

It divides each replica's rows, write buffer and cache by 25, so a window has its real 1,700 flushes, and its real number of runs. It writes for 1.25 times to live,
and stops five times in the last quarter for 1,500 look-ups a second. Each answer's row count is checked. A parcel's 8 scans span 70% of the time to live.
Disk figures follow an eviction of the page cache. It skips syncs, and its fixed costs per flush weigh 25 times too much. Its indexes are small enough for the processor's last cache.

### The decision

Two replicas, 11.4 million live rows, 40,000 rows/s. One run each, at the same time on four cores of a machine whose load average was 60 to 75, so only CPU times and counts mean anything.

| | A | B | C | B / C |
| --- | --- | --- | --- | --- |
| look-up CPU in µs: cached | 874 | 560 | 239 | 2.3 |
| from the disk | 1,679 | 914 | 567 | 1.6 |
| unknown parcel | 497 | 271 | 110 | 2.5 |
| read calls per cached look-up | 15.0 | 7.3 | 7.3 | 1 |
| compaction, µs per row | 16.4 | 11.3 | 5.7 | 2.0 |
| bytes per live row | 125 | 141 | 140 | 1 |
| read at start, MiB | 31 | 14 | 0.01 | |

C won by a factor of two where the job spends its CPU, against a B that did less. B must also load every filter and index at start, or give up that speed, and needs
one ingestion with its syncs per table and partition in each flush.

### On a quiet machine

The same model at 85,000 rows/s, three runs. The three ran at the same time on five cores each of an otherwise idle 32-core machine, beside the benchmarks of the next section, which shared their disk.
C is `f5d48719`. The script that collected the figures truncated them to whole numbers.

| | A | B | C | B / C | target |
| --- | --- | --- | --- | --- | --- |
| look-up CPU in µs: cached | 646, 468, 621 | 339, 261, 331 | 169, 131, 169 | 2.0 | 200 |
| from the disk | 1,535, 1,151, 1,377 | 791, 685, 756 | 522, 441, 472 | 1.6 | 600 |
| unknown parcel | 292, 171, 269 | 75, 62, 85 | 39, 32, 36 | 2.1 | 50 |
| read calls; KiB from the disk | 13-14; 87-90 | 7; 41-42 | 6-7; 42-45 | 1 | one per window |
| flush, µs per row | 6, 5, 5 | 6, 4, 5 | 3, 2, 2 | 2 | |
| compaction, µs per row | 15, 12, 12 | 10, 8, 9 | 5, 4, 4, and 0.4 for sampling | 2 | 5 |
| a replica row by row, thousand rows/s | 211-235 | 215-290 | 569-782 | 2.7 | |
| all files with checksum and sync, million rows/s | 8.3-9.0 | 5.7-7.2 | 6.9-8.6 | the disk's limit | 2 |
| start in ms; MiB read | 382-485; 24-32 | 353-567; 14 | 15-22; 0.01 | 23 | |

The margin is two, not more, and only 1.6 where the kernel's cost of a disk read dominates. B alone would have missed all four CPU targets.
Extrapolated by 960, the ratio of the sizes, B would read 13 GB at each start. C opens about 2,000 files and reads its manifest; that was not run.

**The latencies of these runs are void.** The p50 from the disk was 13 to 25 ms for C, 1.5 to 7 for B, and 12 to 127 for A. The small write buffer implied 4 reader threads in place of 28, which 1,500 look-ups
of 7 reads saturate, and other benchmarks used the disk. Why C queued more than B is not established. The model now offers each thread its real load, and has not been run since. The p99 under writes is unmeasured.

### What it costs elsewhere

`RowStoreBenchmark` and `TablesBenchmark` with a heap of 1 GB and 64 replicas: 10.5 million rows, or as stated. A, then C, three times each. CPU is in µs, with compaction and JIT compilation.

| | per written row: A | C | per look-up: A | C |
| --- | --- | --- | --- | --- |
| time to live by write time | 4.0-4.3 | 3.8-4.7 | 82-128 | 29-35 |
| by a column outside the key | 9.0-10.5 | 4.1-4.5 | 38-56 | 21-27 |
| none | 1.7, 1.9, and 6.4 when it reached its first compaction | 3.6-4.6 | 77-129 | 27-33 |
| none, a parcel's rows far apart | 1.9-2.1 | 3.4-4.7 | 186-283 | 28-39 |
| 200 tables, 8 million rows | 2.7-4.2 | 5.4-6.5 | | |
| three loads of 1 million keys; peak MiB | 7.3-7.7; 197-204 | 9.1-11.7; 298-345 | | |

**A young store without a time to live writes more slowly.** It merges after 13 flushes, and A only after 48, so these runs charge C for a merge that A has not reached yet. That merge is what makes the look-ups four to seven times cheaper.
With LZ4 in place of zstd for it, one pair of runs on a busy machine gave 2.55 µs for A and 3.77 for C. The rows without a time to live above are from before that change.

Many tables and fast reloads also cost more. With 12,800 segments, a profile showed the manifest, the metrics and allocations, not rows. Fixing those took C from 2.2 times A's cost to about 2, in runs that are not comparable.
An incremental manifest is the next step there. The higher peak of a reload was not examined.

### Conversion

A local pair of the previous release got two tables of 600,000 rows, one with windows. The new build converted each server's 136 MB to 73 MB, in 14 s with nine servers on four busy cores. Both exports had the same checksum as before,
`verify` found no difference, and a `bench` with expiry and two switchovers lost no write.

## Design decisions within C

| decision | reason |
| --- | --- |
| Several runs share a file. | A flush of 200 tables in 64 partitions has 12,800 runs. A file for each would need as many syncs. A run's offsets are relative, so it still moves as a byte range. |
| A run is of one table. | A drop is then an edit of the manifest. Runs per partition would be fewer, but need a rewrite for each drop. |
| The manifest is replaced whole. | It is never torn, so a bad checksum always means damage. RocksDB's appended manifest needed 220 lines of heuristics, and still has an open bug. It costs 129 bytes per run and commit: 300 KB at full size. |
| The manifest lists a flush only with a checkpoint. | A replica applies entries before its own log has synced them. With RocksDB, a flush could outlive a power loss that its log entries did not. |
| Index pages in a native cache with optimistic reads | They total about 19 GB at full size (extrapolated), so they can be neither on the heap nor loaded at start. `mmap` was rejected without a trial: a page fault in Java code delays every safepoint, so a slow disk would stop the owner thread. |
| No block cache | The page cache holds the compressed blocks. RocksDB's cache shared its space between blocks and indexes. |
| The hash is not stored. | It is 8 incompressible bytes of about 130, and follows from the key. |
| Removals are runs of their own. | First idea: a flag on the row. It fails for merges of runs that are not adjacent: a row from before the removal can beat one from after it, before the merge sees the flag. Separate runs that every merge reads let any runs merge. |
| Large values have their own frame. | A merge of 64 runs of 1 MiB rows would hold 128 MiB, on a heap that may have 256. |
| One rule for garbage | A trial compaction of 8 small ranges per window finds overwrites, tombstones and expired rows alike. It replaces two sweeps, a sampler and a probe. |

## Wrong guesses

- The sampler first counted the expired rows of the oldest window as garbage, and rewrote that window again and again just before it would have been dropped.
  Compaction cost 9.2 µs per row in a small run, more than B's 6.9. A window that has begun to expire is now left alone.
- B's first full run showed 29 µs per flushed row and a start of 1.3 s. That was our fault: it never merged its metadata's files, and had 10,000 of them.
- A delete was first recorded in its run. But a later put replaces the tombstone, and the run can then vanish while the old value remains in another window. The segment records it.
- A damaged file was not moved when one of its eight runs was dropped, because 7/8 of it was still listed. A damaged file now always is.

## What remains

[Replicas as files](replicas-as-files.md), [merging later](merge-trigger.md), [packed runs](packed-runs.md), [look-ups from the disk](look-ups-from-disk.md) and [range deletes](range-deletes.md) continue this entry.

**Not done:** the conversion [blocks the start](conversion.md). No store of that format above 18 GB exists; one of 2.25 TB would take hours.
