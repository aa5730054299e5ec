# Many tables: shared windows and shared buffers

## Problem

Twenty tables with different times to live stopped all writes. Each time to live had 9 windows in each of 8 shards, and
RocksDB rewrites and parses the options of all column families whenever one is created. In `TablesBenchmark`, the first
flush of 20 such tables did not end within 60 s. With 3 tables, a flush took 33 µs per row.

## Options

| option | verdict |
| --- | --- |
| Small tables use the permanent families and the sweep | 8 µs per expired row, by `retention.md`. Not built. |
| One grid of windows for all tables | A table gets 6 to 12 windows in place of 8, which changes the main table's look-ups or disk use. |
| No shards for windows | One thread would flush, and one compact, a table of 2.25 TB. |
| Families named by their end alone, across lengths | About a quarter fewer, but the length also times the final merge. Not built. |
| **A grid without shards, and the old windows for up to four large tables** | The 200 tables below have about 34 families, and the main table's layout is as before. |

Reads merge whatever families hold a segment, so the choice needs no durable state and the format is unchanged. A flush
creates all its families in one call, after it has written the files. Drops are batched too.

The shortest shared window was 10 s at first. That would have kept the rows of a 2 s table five times too long; it is 0.7 s.

## Wrong guess: that families were the whole cost

With shared windows, 200 tables still cost twice as much as one, and so did 200 tables without a time to live. 64 replicas
had 12,800 write buffers of 20 rows each, too small for recycled chunks. CPU µs per row in `TablesBenchmark`, 1 GB heap,
one row per batch, single runs on a machine with a load average of 20 to 100. Each row adds to the one above.

| change | by key column: 1, 200 tables | by write time: 1, 200 tables |
| --- | --- | --- |
| shared windows | 4.28, 7.32 | 2.74, 6.23 |
| one buffer per keyspace (collector 1.2 to 0.15), and cheaper sampling | 3.14, 3.90 | 2.44, 3.90 |
| a flat map of segments, and longer runs | 2.87, 3.65 | 2.18, 3.35 |
| adjacent segment ids per keyspace, and a sort that loads only rows with equal hashes | 2.84, 3.16 | 2.22, 2.94 |

## Result

| three runs each | 1 table | 200 tables |
| --- | --- | --- |
| three servers at 4,000 rows/s, CPU seconds per minute, alternately | 89, 82, 81 | 79, 83, 60 |
| row store alone, by key column, 1 GB heap, µs per row, side by side | 2.65, 2.68, 2.55 | 3.14, 3.18, 3.28 |
| the same by write time | 1.91, 2.18, 2.04 | 2.84, 2.97, 2.97 |
| the same with a 4 GB heap | 1.86, 1.92, 2.14 | 2.33, 2.37, 2.72 |

No write failed. A server at that rate spends over 100 µs per row on other work, which hides the difference. The row store
alone misses the target of 20%, by 0.5 to 0.9 µs per row: a cache miss per batch for the segment, and 28 files per flush
in place of 8.

One table costs what it did. With a 4 GB heap it took 1.92 and 1.94 before. With a 256 MB heap, so that compactions run:

| | µs per row | MiB written |
| --- | --- | --- |
| before | 5.63, 6.55, 5.96 | 2,230, 2,224, 2,120 |
| after | 6.30, 6.38, 6.01 | 2,226, 2,064, 2,230 |

Of the latter, 0.1 µs is [sampling](space-amplification.md), whose share falls as the store grows. Nothing ran above 2.3 GB.

## Second design: no segment on the write path

With 200 tables, finding the segment took 13% of the Java samples. A buffer now marks its rows by table, and has a bitmap of its
tables, so only a table's first batch in a buffer loads the segment. A drop or a snapshot seals the whole keyspace's buffer.
The segments of a family are a bitmap too. The two changes were measured together. CPU µs per row by write time, alternately,
at a load average of 60 to 270:

| heap | | 1 table | 200 tables | difference of the means |
| --- | --- | --- | --- | --- |
| 4 GB | before | 2.17, 2.38, 2.35 | 3.17, 2.83, 3.13 | 32% |
| 4 GB | after | 2.40, 2.41, 2.43 | 2.71, 2.63, 2.80 | 12% |
| 1 GB | before | 2.58, 2.72, 2.70 | 3.88, 3.81, 3.57 | 41% |
| 1 GB | after | 2.65, 2.70, 2.71 | 3.62, 3.54, 3.49 | 32% |

The small heap still misses 20%. Of its 0.86 µs, 0.30 is JIT compilation in a run of 8 million rows, and 0.35 is the flush,
in which a segment has 17 rows and the files are almost three times as many.

Shared buffers had also broken the choice of large tables: each table was charged its whole buffer, so a small table in every
partition tied with the large one, which could stay in the unsharded windows. A flush now samples four rows per buffer.

## The number of segments

A segment in 13 windows took 1,071 bytes of heap, and takes 273 with the bitmaps. Even so, a full catalog on 1,024 replicas would
not fit a small heap. A replica cannot refuse a committed row, so `TableLimit` refuses the table. It uses the heap per replica
that heartbeats already carry for the cursors.
