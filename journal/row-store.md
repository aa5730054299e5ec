# Row store: a Java write buffer in front of RocksDB

RocksDB has since been replaced: see [partition-files.md](partition-files.md).

## Problem

Every row is stored on six replicas, so 1 µs per stored row is 6 µs of the 48 µs that one client row may cost. The owner
thread applies over 300,000 rows/s and also runs Raft, so it must neither block nor spend long on a row.

## Prototypes before the design

Throwaway programs on a shared 32-vCPU AMD EPYC virtual machine: rocksdbjni 11.8.1, its log off, LZ4, 20 million rows of
200 bytes, CPU including compaction. Repeats differ by up to 35%. "Lazy" is universal compaction with L0 trigger 16,
`min_merge_width` 8 and `size_ratio` 20.

| variant | CPU µs per row | write amplification |
| --- | --- | --- |
| `WriteBatch`, skiplist, leveled (the default) | 8.8, 9.0, 9.9 | 5.4 |
| skiplist, lazy | 5.4, 6.7 | 3.0 |
| Java buffer, sorted `WriteBatch`, lazy | 3.0, 4.1 (with write stalls) | 2.0-2.5 |
| Java buffer, `SstFileWriter`, ingest, lazy | 3.1, 3.6 | 2.4-3.0 |
| the same, no compaction | 1.6 | 1 |
| own files in Java, no compaction | 1.2, 1.3 | 1 |

Each rewrite cost 1.2-1.4 µs in RocksDB and 1.1-1.2 µs in Java, so an engine of our own would gain little. Serializing
batches in Java gained nothing, hash memtables were slower, and the vector memtable made a read take 165 ms. A get of an
absent key cost 4-12 µs, of a present one 21-50 µs, and a parcel's 8 rows 57-98 µs.

## The implementation, measured

A throwaway driver on the same machine, which was oversubscribed (load average 29-39): 1 GB heap, 64 MB buffer, 256 MB
cache, 64 keyspaces, 5.2 million half-compressible rows of 200 bytes, 8 per parcel, three alternating runs. The figures
are process CPU in µs, with compaction, garbage collection and JIT compilation, without row generation. Write
amplification was only 1.8, and each further rewrite adds about 1.5 µs. A look-up reads a uniformly chosen parcel, 64 to
128 at a time, and its row count is checked. A parcel's rows are in up to 8 files, which is the worst case.

| variant | per row | of that, owner thread | per look-up |
| --- | --- | --- | --- |
| **chosen** | 3.0, 3.1, 3.5 | 0.20-0.22 | 79, 94, 107 |
| the same, a parcel's rows written close together | 3.0, 3.1, 3.2 | 0.20-0.22 | 57, 60, 61 |
| RocksDB's memtable, same options | 4.8, 4.9, 5.0 | 1.9-2.1 | not measured |
| 4 KiB blocks instead of 16 KiB | 3.5, 3.7, 4.0 | 0.20-0.22 | 76, 83, 91 |
| plain puts instead of `max` (wrong answers; shows its cost) | 2.7, 2.8, 3.0 | 0.19-0.21 | 94, 98, 102 |
| new files not loaded into the page cache | 3.0, 3.0, 3.7 | 0.19-0.21 | 100, 111, 116 |

The first two rows also pinned the index and filter partitions of level 0. That made no difference (3.1, 3.1, 3.5 and
95, 97, 110 without), so the code does not. Of the 3.1 µs, the flush thread takes 1.3 and compaction 1.2. One flush
thread sustained 580,000-700,000 rows/s. A look-up cost 45-54 µs when its blocks were cached (25-33 with the rows close
together), 18-23 µs for an absent key, and 143-243 µs when sent one at a time, with two thread wake-ups each.

Single runs with 8.4 million rows and 4 KiB blocks, where the base cost 5.2 per row and 85 per look-up, and which are
within the noise of each other: no compression 4.8 and 62; an LRU cache 5.0 and 75; 8 sorted runs 5.6 and 59; whole
indexes and filters outside the cache 4.7 and 64. The last is refused anyway, because its memory grows with the data.

## Decisions

- **16 KiB blocks.** They save about 0.5 µs per stored row and cost about 10 µs per look-up, and the workload stores 90
  rows per look-up.
- **`max` works** for ingested merge operands, in both directions, and costs about 0.4 µs per row.
- **Rows are copied into arenas.** Referencing the log entries would save part of 0.2 µs, but one row could retain a
  whole entry, so memory would have no exact bound. Not built.
- **Readers sort, not the owner thread.** A look-up walks a hash bucket. If it meets over 128 unsorted rows, it extends a
  sorted index that scans and the flush share, so a hot key does not cost a walk over its whole history per read.
- **Segment ids instead of (keyspace, table) in keys.** A drop forgets an id: it needs no ordering against flushes, and
  is atomic with the saved states. A column family per replica would need one file and several syncs per replica and
  flush.
- **Snapshots retain no heap.** Later writes of their segments go to the next flush, and the snapshot takes RocksDB's
  view between the two. Keeping the buffers instead could have held most of the heap for a minute.

## What went wrong

- `SstFileWriter` evicts its file from the page cache, and RocksJava has no switch for that, so the flush reads it back.
- RocksDB's write stalls do not cover ingestion, so the flush thread has its own limit on level 0.
- `compactRange` under universal compaction rewrites everything, so a drop triggers it only above 25% garbage. The first
  version started it at once, and a snapshot of another keyspace kept the dropped rows on disk; it now waits for all
  older views.
- A read that is queued across many flushes skips every newer row of its partition key. A test with 4,000 queued reverse
  reads of one growing key took 24 s, which we attribute to that. A rate-limited caller does not get that far behind.
- RocksJava extracts its library to a new temporary file per process, which a kill leaves behind, so we unlink it.

## Room for retention (the plan at the time; `retention.md` has what was built, and the move to 8 KiB blocks)

RocksJava cannot run a Java compaction filter. `TtlDB` has one time-to-live per column family and needs a time suffix on
each value, and `CassandraCompactionFilter` needs a 30-byte envelope; neither knows a per-partition horizon. The format
needs no change for this plan:

- Reads filter by time-to-live: the version is the write time, and a column is decoded from the value.
- A rate-limited sweep per segment deletes tombstones and expired rows whose version is below the partition's horizon.
  No later write can be that low, so the deletion cannot let an older row return. The flush thread checks each candidate
  again before it ingests the delete, which orders it against newer writes.
- A sweep costs a read and a delete per row. If that is too much, a table can have one segment per time window, and
  expiry becomes a drop.

## Later changes

[flush-and-compaction.md](flush-and-compaction.md) replaced `SstFileWriter`, the checksums and the compaction settings above.
