# Retention: expiry windows in RocksDB, and a horizon in the stream

## Problem

900,000 rows/s fill 30 TB in two days, so as many rows expire as are written. Tombstones and dropped tables stayed for
ever. The single column family needed free space equal to a server's 2.25 TB for a full compaction. RocksJava cannot run a
compaction filter written in Java.

## What replicas must agree on

Visibility is a function of the stream: its time, and the table's horizon. Reclamation trails it, and differs between
replicas. Four cases shaped the rules. All were found on paper, before any test.

- **A restart replays from the saved state**, so the row store learns only the horizon of the last completed save.
- **A failover returns to the cut.** The Active's horizon may be in its lost tail, so the record has a second, lower
  version for collection, which moves only after the other cluster has confirmed the first.
- **A rewind copies the Active's current row, and then replays the stream.** If the Active had collected a tombstone, a
  lower version after the cut would come back on the rewound cluster only. The same confirmation prevents that. Its price
  is that no tombstone is collected while the other cluster is Offline.
- **Expiry cannot wait for that confirmation**, or the disk fills during maintenance. Its time trails by a step instead. If
  a rewind still finds that it has reclaimed beyond the cut, it takes a snapshot. No test reaches that branch.

An expired row must outrank lower versions of its key. Under a time to live by version or by a key column, those have
expired too, so the row can be forgotten at once, even though the grace period of 7 days exceeds the time to live. Under
another column they may live longer, so the row becomes a tombstone until the horizon passes it.

The first design had one horizon per partition, at the clock minus the grace period. That refuses every `--as-of` load and
backfill of last month, although only a collected tombstone makes them dangerous. The horizon is now per table, and stops
above the last delete.

A target knows a link only by its cursor. The time of its last batch says nothing of how far behind it is, so an empty
batch now carries the source's time.

## Options for reclaiming

| option | verdict |
| --- | --- |
| `TtlDB`, `CassandraCompactionFilter` | Both use the local clock, so a replica that is behind would lose rows that its checkpoint must show. Not measured. |
| A sweep with a delete per row | Measured below: about 8 µs per expired row, twice a write. Kept for tombstones and for columns outside the key. |
| Windows as key ranges of one column family | Windows keep being rewritten together, and the space of a full compaction stays. Not built. |
| Windows by write order, with the highest expiry time per window | Needs durable statistics, and a snapshot mixes all ages into one window. Not built. |
| **Windows by each row's expiry time, as column families** | The name says when a family ends, so there is nothing else to keep consistent. |
| Sorted runs of our own, in Java | It would allow a filter in compaction, and per-partition merges. It was drafted, and never compiled or measured: rows belong in RocksDB, and Raft is the one large exception to using libraries. |
| Leveled compaction, to bound the space | Cost 8.8-9.9 µs per row in `row-store.md`. Eight shards were chosen instead. |

## Measurements

`RowStoreBenchmark`, process CPU in µs, variants running side by side on a machine with a load average of 20 to 200.
The figures include row generation, so they are not comparable with `row-store.md`. "Before" is commit dabc127.

10.5 million rows, three runs:

| variant | per row | MiB written | per look-up |
| --- | --- | --- | --- |
| a parcel's rows far apart: before | 3.60, 3.73, 3.79 | 2,166 | 163, 165, 174 |
| new code with 1 shard, 16 KiB blocks, pinned top-level indexes | 3.64, 3.66, 3.74 | 2,166 | 165, 166, 173 |
| **chosen:** 8 shards, 8 KiB blocks, nothing pinned | 4.36, 4.39, 4.56 | 2,492-2,518 | 92, 99, 116 |
| rows close together: no time to live | 4.13, 4.29, 4.61 | 2,316-2,476 | 69, 71, 75 |
| the same, by write time, half expired | 5.11, 5.33, 5.43 | 2,447 | 63, 99, 102 |
| the same, by a column outside the key | 8.07, 8.23, 8.67 | 4,028-4,252 | 50, 51, 51 |

5.2 million rows, far apart, one change at a time:

| variant | per row | per look-up |
| --- | --- | --- |
| before | 4.09, 4.09, 4.10 | 165, 170, 176 |
| 8 shards | 4.83, 4.88, 4.93 | 87, 91, 100 |
| and 8 KiB blocks | 4.69, 4.86, 5.03 | 80, 84, 85 |
| and top-level indexes not pinned | 4.73, 4.88, 4.93 | 83, 83, 92 |
| 4 shards, 8 KiB blocks | 4.54, 4.60, 4.79 | 79, 84, 87 |
| rows close together, by write time, 8 KiB blocks | 5.22, 5.30, 5.33 | 147, 161, 161 |

Single runs at a load average of 200, against 4.51 and 88 for 8 shards: 4 KiB blocks 4.89 and 61; `mmap` reads 5.21 and
113; no compression 5.41 and 94; look-ups that do not fill the cache 5.32 and 117; 8 sorted runs 5.62 and 105; a restart
interval of 4, 5.22 and 90; a fixed cache entry size 5.21 and 99. Only the block size is a gain.

## What this shows, and what it does not

- **Shards cost 0.7 µs per row, and were meant to cost nothing.** They wrote 16% more bytes. The look-up gain probably is
  the same compaction leaving fewer runs, so it depends on where in the compaction cycle a run ends, and may not hold at
  other sizes. We guessed that small files from saves were the cause; merging those into the next flush changed nothing
  (4.18, 2,545 MiB, one run).
- **8 KiB blocks gain about 10 µs per look-up**, at no write cost that these runs can resolve. Unpinning costs about 3 µs,
  and removes the last memory that grew with the number of files.
- **Windows add 1 µs per written row here**, although a drop reads nothing. The run creates and drops in seconds the
  column families that take days in production, and each such step rewrites RocksDB's options file. That is our
  explanation; it was not isolated.
- **A look-up probes each of 9 windows**, for up to 8 µs each. Four windows would halve that, and double the expired rows
  on disk. At 1,500 look-ups/s per server, a tenth of a core is cheaper than another eighth of the disk.
- Nothing was measured above 1.2 GB. The bounds on space, memory and restart time at 2.25 TB follow from the design.

## Later changes

Only large tables keep these windows; see [shared-windows.md](shared-windows.md) and [space-amplification.md](space-amplification.md).
