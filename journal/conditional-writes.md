# Conditional and partial writes

Two couriers both claimed up to 40 of 200 parcels, and writing one column nulled the others. Both need a read and a write in one step.
[The manual](../docs/writes.md) has the result.

## Where the decision is made

| option | verdict |
| --- | --- |
| Every replica evaluates the condition when it applies the record | Lost. Six replicas would read, applying would wait for the disk, and links, the loss export and the change feed would need the rows that the stream lacks. |
| The leader waits until all earlier writes are applied, and then reads (`ExclusiveRead` per key) | Lost. Each write takes two commits, and racers on one key take one commit each. |
| The leader merges the stored row with the unapplied writes (`TailRows`) | Chosen. One commit, and racers share it. |

The index of unapplied writes exists only for tables with a recent update. It starts empty, so the first update of a table waits until the earlier
writes are applied. Filling it from the pending writes would avoid that commit, but a failover that is aborted empties that list while the batches are still in the log.

None of the rejected options was built; they lost on the count of reads and commits.

## A failed condition is a write

It appends a batch without rows. That uses the sequence, so a late duplicate cannot succeed, and the answer waits for a commit under the lease, so it needs no ReadIndex.
The outcome is kept beside the content hashes of the cursor, whose format did not change.

The row that failed the condition cannot be kept in a cursor. A retry gets the row of its own arrival. The checker first required a row of the surviving stream, and a
seed showed one that a later failover had lost. That is what any strong read may show, so the checker now treats it like one.

## The tag

The version alone was the first idea. It is not unique: all rows of a load have one, so a chunk that repeats a key would pass "if unchanged". Positions are unique, but
snapshots raise them. The tag is therefore a hash of version and value. The client cannot compute it for a partial write, so the cursor stores it instead of one bit.

## Replay

A replay writes below every later client write, so it never replaces one. The danger is silence: two couriers hold one claim, and the report says `superseded`. The stream marks the results
of updates, and the report says `conflict`. Two further cases came from reasoning, after the first version had landed or passed its tests:

- A claim between the replay's look-up and its write wins without having seen the lost one. The replay looks such keys up again.
- An update is applied on the old Active, and both it and its acknowledgement are lost. Its retry fails on the new Active, because an earlier lost write is missing. A replay would
  then apply what the writer was told had failed. So a lost condition behind another lost write of its key is a conflict too. That also covers acknowledged ones, which the export cannot tell apart.

## Batches

The first version sent one update per request. A single client then had 32 in flight per partition, while its plain writes share requests. On three loaded cores it reached 17,900 a second
against 73,500, at 124 against 29 µs of server CPU (one run). Batches have up to 15 rows, because each partial write can produce 1 MiB, and the result must fit in a request.
An invalid result refuses only its row, or one oversized merge would fail its neighbors.

With batches, one client reached 116,000 against 145,000, on 32 cores.

## The targets

[The manual](feature-measurements.md#conditional-and-partial-writes) has the table, from commit 6f90a836.

| target | result |
| --- | --- |
| half the rate of plain writes | 0.50 for "if absent", and 0.46 and 0.45 for patches, at saturation: a narrow miss. 0.87 with 100 callers, and 0.80 from one client. An update takes 66 to 94 µs of server CPU, and a put 33. |
| no effect on other writes | None is visible with 100 callers. At saturation their p99 is 43 to 47 ms, against 34 ms beside plain writes. |
| 100 writers on one key | All get answers, 41,000 a second, and the counter equals the applied increments. The others' p99 is 8.6 ms, against 13.1 ms beside 100 plain writers. The rounds vary by more than the 20% of the target. |
| plain writes no slower, and without a read | They never enter `UpdateQueue`. They gain a few checks for empty lists and one look-up of the table's codec. The two commits were not timed against each other. |

A profile of one server per cluster on three cores, over alternating phases (95,000 puts or 49,000 updates a second), shows no single cause. Of 1,868 samples of the
owner thread, 176 queue updates and start their reads, 111 deliver the rows, and 46 forget indexed writes. The look-ups take 321 on their own threads.
An update is also validated twice, before its read and at its admission; all validation takes 238. What remains is the read, and that its result arrives in a later round than its request.

## A cheaper index

On one server, the owner took 11 µs for a partial write and 3.5 for a plain one, and the look-up's thread took 19, nearly half of it to decompress a block. `TailRows` hashed each key four times, byte by byte,
removed and added its entry twice, and created six capturing lambdas. Now a key keeps its hash, an entry stays from the read until the write is applied, and the running reads are a linked list instead of a map.

`benchmarks/updates put patch --seconds 2`, with the threads' CPU time, on 32 quiet cores: the median and range of nine phases from three alternating runs. The second row also has the [changes per record](owner-cost.md#a-third-of-the-load-and-two-more-attempts).

| | owners of the Active, µs per patch | plain writes, thousand/s | patches | ratio of neighboring phases |
| --- | --- | --- | --- | --- |
| before | 17.3 (16.8-18.1) | 235 (204-243) | 127 (118-143) | 0.58 (0.49-0.61) |
| the cheaper index | 16.0 (15.1-18.0) | 235 (210-285) | 140 (118-182) | 0.59 (0.52-0.64) |

The unchanged code met the target on this machine, because its plain writes were slower than in the first measurement. Both rates were held down by [the batch interval](interval-bounds.md#a-busy-pair-waited-between-full-rounds).

With that interval bounded, one run of seven rounds on `39dbd754` had medians of 152,000 patches (116,000 to 184,000) and 264,000 plain writes (150,000 to 345,000). That is **0.58, so the target is met**, on a machine that met it before too.

**Plain writes against `39e52b9`.** After 30 s of other load, they have [the same rate for about 10% less CPU](baseline.md#the-slice). On a new pair with 16 partitions they are slower: from 12 to 17 s of its first load, `18cb5300` reached
221,000, 278,000 and 292,000 a second, against 227,000, 296,000 and 320,000. The Standby's longer warm-up runs then, which is the likely cause, but was not isolated. With 100 in flight, just afterwards, it reached 30,000, 39,000 and 44,000 against 42,000, 45,000 and 38,000.

## Next steps

- The Standby's warm-up runs no update, so the first ones after a switchover run in the interpreter.
- `baton bench` has no update workload, so they have not run at full size or on data beyond memory. There, each one costs a disk read.
- `RandomFaultProcessTest` does not use `UpdateHistory`, and the simulator's update workload runs only in seeds without accidents.
