# Packed runs

## Problem

With 200 tables in 64 replicas, a written row cost the store 6.4 µs, against 2.9 with RocksDB, and the limit on tables had been halved. A run was of one table,
so each flush wrote 12,800 runs of 23 rows. To bound the heap and the manifest, they were [merged after 12 flushes](merge-trigger.md#many-tables) instead of 48.

A profile put the flush at 1.6 µs, as with RocksDB. The rest was those early merges, and the passes over 100,000 runs: the manifest, the planner, the metrics and the index loader.

## Options

| option | result |
| --- | --- |
| cheaper tiny runs: an incremental manifest, one read per run, no compression | Not built. By calculation 4.0 µs, because the merge after 12 flushes remains. |
| descriptors off the heap, and merges after 48 flushes | Not built. A look-up would probe 48 filters of 23 keys, and each takes a cache slot of 4 KiB: 2.4 GB. |
| a second kind of segment that holds all small tables for good | Not built. It bounds the heap by the data instead of the tables. But drops, windows, erasure, removals, salvage and copies are all by segment, and each would need a second path. |
| one run per flush and replica, which each small table's segment lists | Chosen. A cursor hides the table id, so merges, removals and tombstones treat it as any permanent run. The format of copied runs is unchanged. |

## Results

`TablesBenchmark 200 write ROWS 1 250000` with a heap of 1 GB, on three cores of a busy machine, in µs of process CPU per row. Lists are of alternating runs.

| | RocksDB (39e52b9) | a run per table | packed runs |
| --- | --- | --- | --- |
| 8 million rows; only the runs per table have merged | 2.96, 2.80, 2.40 | 6.35 | 3.32, 3.13, 2.90 |
| MiB written | 1,152 | 3,182 | 1,130 |
| 30 million rows; all have merged | 5.61 | 7.10 | 4.84 |
| MiB written | 7,697 | 19,266 | 7,733 |

The single runs of our own builds had a profiler attached, except 7.10. **A young store is still 0.4 µs slower.** About 0.15 of that is JIT compilation, and 0.2 the passes over 12,800 segments after each flush.

One table without a time to live is never packed. In three alternating runs of `RowStoreBenchmark`, a row cost 1.90, 1.86 and 1.79 µs with RocksDB, and 1.72, 1.76 and 1.64 now.
A look-up cost 98, 99 and 109 µs, and 27, 25 and 26 now.

### A small pair

`local up --servers 1` and `bench --preload 1500000 --rate 2000 --read-rate 3000 --bulk-rate 0 --inbound-rate 0 --warmup 45s --duration 12s`, all on three cores, alternating:

| | 39e52b9 | 672e0c07 |
| --- | --- | --- |
| look-up p50, ms | 5.8, 6.1, 6.1 | 3.7, 4.0, 3.9 |
| look-up p99, ms | 12.8, 13.4, 15.2 | 10.8, 11.2, 12.3 |
| server CPU per written row, µs | 273, 322, 320 | 413, 421, 403 |

The further CPU is not the store's. In the first pair of runs, its look-up threads took 141 to 183 ms a second before, and 154 to 168 now. The owner thread rose from 140 to 265, and the log's writer from 50 to 105,
presumably because a lightly loaded server now commits more often, which would also explain the lower latencies. That was the cause, and [it is fixed](interval-bounds.md).
With a warm-up of 15 s, the new build had a p99 of 45 to 88 ms, and the old one 9 to 11. The longer runs show a full collection of the small heap at about that time, which the old build has during the preload.

## The limit on tables

The worst case for the heap is a table with runs in all nine windows. 256 tables in 64 replicas, each written in every one of 1,000 flushes over 1.25 times to live, one run each:

| | runs per segment | bytes per segment: highest; after a look-up of each |
| --- | --- | --- |
| before | 21 | 5,981; 6,986 |
| packed runs, merges at a growth of 3, and one array per page table | 15 | 4,805; 4,277 |

The three changes were not measured separately; by calculation the array saves 64 bytes per run. The limit is back at one table per 16 KiB, so tables may take 5/16 of the heap, against 1/16 with RocksDB.

One real server ran at that limit: a heap of 256 MiB, 64 partitions, 256 tables with a time to live of five minutes, and 60,000 rows/s for four minutes. A segment gets four rows per flush there. One run each on a busy machine:

| | 39e52b9 | 672e0c07 |
| --- | --- | --- |
| server CPU per row, µs | 12.6 | 15.9 |
| p99 of a batch, ms | 24 | 49 |
| full collections | 0 | 4 |

So the limit holds, but **that corner is still a quarter slower**. In a run of six minutes, up to 131 MiB of the heap were live. The planner took 1.5 µs per row, and has since skipped windows of one run, which is not measured.

## Wrong guesses

- Segments were to unpack independently. A rarely written table would then keep the files of 48 of *its* flushes, with the other tables' bytes. Now all follow the first,
  and only for the runs that it took: if they took newer ones too, it would have to follow them in turn.
- Garbage in packed runs first waited until they were a minute old, so that one queue would not unpack all tables after each flush. `SpaceAmplificationTest` showed that expired rows then stayed.
  The minute now counts from the last unpacking.
- Unpacking read its 48 runs again for each window. With a time to live of five minutes, compaction took 0.85 read calls and 13 µs per row, and there were 19 full collections in five minutes. It now holds the rows: 0.1 calls and 3.6 µs, in a run that also had fewer evictions.

## Copies of packed rows

A copy first wrote each table's packed rows to the sender's disk. A reviewer (a model) found that a sender at its reserve could therefore send no full copy, and `status` named no cause.
An increment also read all packed runs, however old.

| option | result |
| --- | --- |
| Let a full copy take three quarters of the reserve. | The first fix. Larger packed rows still did not fit. |
| A problem in `status` | Not built. It names a stall that the copy is often meant to end. |
| Keep all tables' new runs on the heap. | Not built. That is up to 48 flushes of a replica, for each of four sessions. |
| Encode one table's run for the listing, drop it, and encode it again when it is read. | Chosen. It needs no disk, and at most 48/1024 of a write buffer per session. Packed rows are decoded twice. |

The listed checksum verifies the second encoding. An increment now skips the packed runs below its position, like any other run.
An id that is derived from the packed runs would let them resume too. It was left out: the bytes also depend on the removal runs, and a wrong derivation would give two runs one id.

## Model tests

Only the test of power losses, full disks and flipped bits had enough tables to pack. Those of random operations, reclamation and copies now have such a variant too.
Two mutations check them: a flush that omits packed tombstones, and a copy that omits packed rows. Each failed every case of the new variants that it was run with, and none of the old ones.

| test | new cases on 29d8570c | failures |
| --- | --- | --- |
| `RowStoreFaultTest` | 1,000 | 0 |
| `RunCopyTest` | 1,000 | 0 |
| `RowStoreModelTest` | 500 | 0 |
| `RetentionModelTest` | 1,200, from 100 seeds | 0 |

```sh
mvn -pl baton-storage -am test -Dtest='RowStoreFaultTest#*ManyTables' -Dbaton.rows.firstSeed=1000 -Dbaton.rows.seedCount=1000
```

On 39dbd754, the first three ran 500, 500 and 60 further seeds. They found no bug of the store. Two failures were the tests' own:

- The wait for all tombstones to vanish ended after 60.4 to 60.9 s, beyond its timeout of 60. That is the minute between two unpackings for garbage. The new variant writes to the other tables meanwhile, which unpacks earlier.
- A sweep exhausted its heap after 268 seeds, because a thread-local of the test's driver kept every closed store.

## What remains

- A run still takes 250 bytes of heap, of which 144 are its descriptor. Only a segment for all small tables would remove that.
- A copy gives a table's packed rows a new run id, so it sends them again when it resumes.
