# The cost of flushes and compactions

## Problem

At the peak, six replicas store 1.8 million rows/s on one machine. Flushes took 3.5 cores, compactions up to 2.7 more and
the collector 1.6. The one disk was the other limit. [row-store.md](row-store.md) has the design that this page tunes.

Figures are CPU µs per row on one replica, from `RowStoreBenchmark` with 6.3 million rows of 220 bytes that LZ4 shrinks to
139. Variants ran side by side, on 16 vCPUs that other jobs kept at a load average of 15 to 45. Compare only within a table.

## Roofline

A flush must fetch a row from memory (0.1), compress it (0.5 with LZ4), and copy it into the page cache (0.07): about 0.7.
A rewrite adds decompression and a merge, about 1.0 in all. With R sorted runs and k rewrites, a store can hold
C(R + k + 1, k + 1) flushes, so 48 runs allow one rewrite up to about 1,200 flushes. The flush is now at 1.1 to 1.2 on a quiet
machine, a rewrite at 1.7 to 2.2, and RocksDB's policy rewrites 1.4 times in the first 200 flushes.

## Flushes

Each row adds its change to the one above.

| change | flush thread | collector | kept |
| --- | --- | --- | --- |
| before | 1.86, 1.92 | 0.26, 0.28 | |
| recycle the buffer's chunks | 1.84, 1.96 | 0.13, 0.16 | yes |
| prefetch 32 rows at a time, and skip the sort of a parcel whose rows ascend | 1.59, 1.76 | 0.14, 0.16 | yes |
| `DirectSlice` in place of two arrays per row | 1.51, 1.60 | 0.13, 0.14 | replaced by the next |

| writer | flush thread | whole process | reads its file back from the disk |
| --- | --- | --- | --- |
| before | 2.10, 2.23, 2.33 | 3.48, 3.63, 3.83 | yes |
| `SstFileWriter` at its best (the last row above) | 1.69, 1.83, 1.90 | 2.95, 2.98, 3.21 | yes |
| **`TableWriter`, in Java** | 1.36, 1.59, 1.59 | 2.71, 2.78, 2.92 | no |

Writing RocksDB's format ourselves goes against the preference for libraries. It saves only 0.3 µs, or half a core at the
peak. The reason to keep it is the disk: `SstFileWriter` evicts its file from the page cache, so every flushed byte was read
again, 250 MB/s at the peak. RocksDB still reads, verifies and compacts every file, and `TableWriterTest` uses it as the oracle.
The store opens more slowly (140-297 ms against 89-146), probably because it loads whole indexes.

Single runs with `TableWriter`, with a parcel's rows far apart:

| variant | flush thread | MiB | verdict |
| --- | --- | --- | --- |
| LZ4, 8 KiB blocks | 1.19 | 907 | chosen |
| LZ4 with acceleration 4 | 1.05 | 1,019 | no: the disk is the tighter limit |
| no compression | 0.60 | 1,559 | no, for the same reason |
| 4 KiB blocks | 1.14 | 956 | no, although a look-up took 59 µs in place of 77 in one pair of runs |
| transparent huge pages | 1.19 | 907 | no gain |

**A regression that the CPU figures hid.** The eviction in `SstFileWriter` also started the write-back after each MiB. Without
it, one sync wrote a whole file. A probe synced 64 KiB every millisecond beside six stores at 300,000 rows/s:

| flush | the probe's p99 in ms |
| --- | --- |
| before | 8.3, 8.7 |
| one sync per file | 13.5, 14.6 |
| a sync per 4 MiB | 8.3, 10.3 |
| **a sync per MiB** (about 0.08 µs per row) | 5.3, 5.6, 6.4, and 29.9 in a disturbed run |
| the same on another thread | 7.3, 12.0 |

## Compactions

A model of RocksDB's universal policy gave the rewrites per row, and the mean number of runs. These are not measurements.
Ten minutes at the peak are 400 flushes of 128 MiB, or 200 of 256 MiB.

| trigger, size ratio | 200 flushes | 400 | 10,000 | mean runs |
| --- | --- | --- | --- | --- |
| 16, 20% (before) | 2.2 | 2.7 | 5.2 | 9 |
| 32, 1% | 1.6 | 1.8 | 4.0 | 16 |
| 48, 20% | 1.9 | 2.3 | 4.2 | 24 |
| **48, 1%** | 1.4 | 1.8 | 3.2 | 24 |

A run costs a look-up 1 to 2 µs, and the peak stores 90 rows per look-up, so one rewrite is worth about 100 runs. The price
falls on a table that is mostly read: with 40 runs a look-up takes 120 µs, against about 50 just after a compaction.

| change | alone | kept |
| --- | --- | --- |
| XXH checksums. The portable build computes CRC32C in software, 13% of a look-up that misses the cache. | compaction 2.80 to 2.36 | yes |
| zstd level 1 for compactions | compaction 1.69 to 2.17; 841 to 633 MiB; look-up 51 to 60 | yes |
| zstd level 1 for flushes too | flush 1.33 to 1.95; 1,351 to 1,101 MiB written | no: one thread bounds a load |
| zstd level -1 for both | 0.75 more than LZ4 for 11% fewer bytes | no |
| pinning the filters of level 0 | absent key 36 to 30 µs | no: memory would grow with the data |
| `mmap` reads, a fixed cache entry size | within the noise | no |

The whole cycle, with 21 million rows offered at 300,000 rows/s, and buffers of 1/8 of the real size:

| variant | per row | of that, compaction | MiB written | highest MiB/s over 2 s |
| --- | --- | --- | --- | --- |
| before; it reached 215,000 rows/s | 8.69 | 5.62 | 10,546 | 239 |
| 48 runs and twice the buffer | 5.08 | 3.03 | 7,228 | 270 |
| and merges of at least 24 runs | 4.74 | 2.65 | 6,780 | 333 |
| and paced at 1.25 times the flush rate | 4.71 | 2.68 | 6,661 | 88, but 204 while a backlog lifted the limit |
| a second pair, on an overloaded machine: before, with write stalls of up to 16 s | 13.03 | 7.57 | 9,842 | 255 |
| the same: final, with zstd, paced at the flush rate, no stall | 9.21 | 5.59 | 5,272 | 77 |

Pacing also slows the compactions that reclaim space: on an idle server they write 32 MiB/s.

## Building the files once per cluster

A throwaway prototype sent the flushed files over loopback, with a checksum, synced them and ingested them. The sender took
0.05 µs per row and the receiver 0.13 to 0.15, against 1.1 for a flush and about 3 for its rewrites. Extrapolated, four
followers would save 1.1 cores at the peak before the first compaction, and about 4 with it. It was not built:

- Each follower would receive 139 bytes per row for the flush and 98 per rewrite, 275 in all, on top of the log.
- No disk write is saved, and the disk is the first limit on one machine.
- Servers hold different sets of partitions, so files would have to be per replica: 77 per flush in place of 8.
- A follower could save its state and truncate its log only when a file arrives. After a change of leader the replicas'
  files differ, so it would need the local path as well, or a full copy.

## Wrong guesses, and what is left

- The sort and the JNI calls were the suspects. The sort takes about 2% of a flush, and cheaper calls gave 0.1 µs. LZ4 takes half.
- RocksDB's stop style "similar size" looked like true tiering, and in the model it is, with equal flushes. With some small
  flushes among them it rewrote each row hundreds of times.
- The limit on space amplification was expected to cause a third of the rewrites. In the model, lifting it changes little.
- Merge operands take about 18% of a compaction. Plain puts for rows above every stored version would need that version to
  be durable before each file. Not built.
