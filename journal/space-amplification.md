# Space: overwritten rows, and room for compactions

## Problem

Universal compaction starts at 48 runs and tolerates 200% of garbage, so a reloaded table took three times its size. Under a
time to live by write time it was worse: each window kept a copy, and no compaction merges windows. Nothing related a
compaction's output to the free space. A sweep could pass any number of deletes in one call on the flush thread.

## Finding garbage

| option | verdict |
| --- | --- |
| A limit of 50% on size amplification | RocksDB takes all growth for garbage, so appended rows would be rewritten at each growth by half. Not built. |
| RocksDB's performance counters on a sample | As we read them, an operand over a plain value counts like a lone operand. Not built. |
| A sketch of the keys of each family | Work per row, and a new durable structure. Not built. |
| **Sample key ranges, and compare the merged rows with those of each file** | Exactly 0 without overwrites, so appended rows are never rewritten for it. |

The ranges lie at equal distances in bytes, found by bisection, so one large partition key is sampled inside too. At least one
sample per family cost 0.63 µs per row with 81 small families. A first pass of 16 samples over the whole store, which ends the
estimate if it finds nothing, brought that to 0.12, and to 0.03 with 9 families.

The limit of 15% is for the store, and the worst family goes first. The families then take turns, and each has about twice the
mean garbage when it is rewritten. Rows that another window supersedes are deleted by a merge join before that.

`TablesBenchmark` wrote 1 million keys five times at 70,000 rows/s, with a 256 MB heap, at a load average of 30 to 150. One
load takes 140 MiB as flushed, and about a quarter less once compacted.

| | MiB afterwards | highest MiB, with the compaction's output | µs per row |
| --- | --- | --- | --- |
| no time to live, before | 159, 221, 144 | 443, 432, 434 | 5.0, 5.5, 5.4 |
| after | 124, 123, 123 | 177, 222, 202 | 8.8, 8.2, 8.2 |
| by write time, a window per load, before | 701, 701, 701 | 701, 701, 701 | 4.0, 3.7, 3.9 |
| after | 164, 157, 157 | 286, 448, 371 | 8.6, 9.1, 8.8 |
| the same at 20,000 rows/s, three loads | 157 | 207 | 12.3 |

So the bound of 1.5 holds once the writes end, but not during a fast reload across windows. The join shares the flush thread,
which has a low priority. Compacting right after the join, in place of choosing again, was expected to lower that peak. It did
not measurably (439, 340, 333 without it). Delaying flushes would, but it makes applications wait, and was not built.

## Second design: rounds

The peak had three causes. Compactions ran on RocksDB's threads, whose priority gives them almost no CPU on a busy machine. The join
ran only between flushes. And each estimate led to one family. A round now takes all families that an estimate calls for. Two
threads join them under a lock per family, and the reclaim thread compacts each through `compactFiles`, which runs on the caller.
Alternately, at 70,000 rows/s and a load average of 45 to 265:

| table; one load | | highest MiB | µs per row | MiB written |
| --- | --- | --- | --- | --- |
| no time to live; 140 MiB | before | 252, 205, 197 | 8.5, 10.1, 10.1 | 642, 821, 782 |
| | after | 188, 196, 184 | 10.2, 10.8, 11.0 | 863, 925, 953 |
| by write time; 140 MiB | before | 397, 299, 342 | 12.4, 11.0, 12.5 | 525, 519, 518 |
| | after | 289, 224, 252 | 11.1, 12.0, 10.6 | 520, 647, 551 |
| by write time; 420 MiB | before | 650, 681, 664 | 11.4, 11.6, 12.0 | 1,472, 1,475, 1,484 |
| | after | 544, 548, 608 | 12.1, 12.3, 12.5 | 1,599, 1,620, 1,597 |

The small table with windows still misses 1.5. Half of it lies in one shared window, whose join takes 3 s and whose output comes on
top. A second thread did not help there (229 with one, 234 and 237 with two). With one, the join took 5 µs per overwritten row, and
100,000 rows/s reached 319 MiB. Not built: slowing loads, which a bound at any rate needs, and letting the flush write deletes to
an earlier window without reading it.

**A store could stay above the limit for good.** A test timed out now and then, which we first took for starved threads. A
compaction under an open view keeps both versions of a key in one file, and that file's iterator merges them, so the estimate was 0.
The sampler now reads in reverse, where RocksDB's counter of skipped keys includes every entry.

## Room for compactions

RocksDB's `SstFileManager` refuses a compaction near a limit, but stops all writes at that limit. With a huge margin added to both
the limit and its compaction buffer, only the refusal remains. The limit follows the free space every 100 ms. With 70 MB of
rows and a simulated disk of 80 MB, the files reached 114 MB before and 70 MB after, in each of three runs.

- The log and flushes can take the space after a compaction has started, so it is aborted near the reserve.
- RocksDB repeats a refused choice, and merges nothing else in that family. The 24 smallest adjacent runs are then merged by hand.
- RocksDB assumes that the output is as large as the input. The estimated garbage is credited, or a nearly full disk could
  never be freed.

## Scans on the flush thread

An iterator can fail after a number of skipped keys, but RocksJava does not tell where it was. Jumping ahead would be wrong for a
salvage, which must copy every row. So the reclaim thread finds the next row, and the flush thread resumes there.

## Staggering

The size at which a flush is due varies by an eighth, so that replicas drift apart, and a long flush task pauses every 50 ms.
The effect on latency was not measured. Servers do not coordinate their compactions.
