# Exemptions that let the checks pass a fault

**Found by:** an independent reviewer (a model) of the project's history, and three second readers (models) of changed tests. All by reading.

**How it showed:** the checks passed while independent testers reproduced dozens of bugs. Each exemption had been added for one failing seed, and was
wider than its reason: one row that a last resort had lost switched off the history check of the whole run.

## What changed

| check | before | now |
| --- | --- | --- |
| Released bulk rows that a last resort loses | The history, stream and replay checks were skipped in all partitions. Any earlier `offline` made every later repair such a loss. | They always run. Only the acknowledgements of those rows are revoked, and only rows from before the end of the last Offline period count. If a link's rows are among them, its rows may repeat or be skipped in the stream, and its final values are still checked. |
| Rows of loads | A failover revoked every acknowledgement that was not marked as replicated. | It revokes those of lost rows. On real processes these are the exported ones, so a lost row that the export lacks fails the audit. |
| Incomplete exports, simulator | Every row was optional. | `IntactDiskCheck` requires each lost row that an undamaged disk of the old cluster has applied, or its key's last mutation. |
| Incomplete exports, real processes | Only logged. | Each lost receipt needs its row, or a later one of its key. |
| Partitions whose report covers surviving rows | Only client writes were checked. | `UnreportedLossCheck` also covers loads, links, replays and refused puts. `LossStatusCheck` fails if the Active has a `LOST` write. |
| Versions of a report | Only the final one was judged. | `LossStatusCheck` fails if it retracts a `NOT_LOST`, unless the new Active had to recover that partition. |
| Reads before a late cut | Unchecked in all partitions. | Unchecked in the recovered partition. |
| Reads during a failover | They counted as stale. | They are strong, unless the failover may have lost their result. |
| The cause of a report | Any recovery of the partition, restore or `rejoin --discard` of the run. | `LossCauses`: each justifies one report of each cluster. So it is with the unverified rows of a replaced replica. |
| `LoadOrderWorkload` | One incomplete export made all earlier mutations optional. | Only the lost ones. |
| Differing checkpoints, a load that goes back | Any later loss excused them; on real processes, a failover request. | A report must cover the checkpoint or the chunk; on real processes, a promotion must follow. |
| `TimeCheck` | 10 s, twice the largest offset of any machine, and 2.4% of the run. | 5 s while at most one clock has been wrong. Otherwise the offset counts once, and not those of clients. |

`ScriptedPair` now has loss epochs and the epoch of each chunk, so `LoadServiceTest` reaches the refusal of a `complete` without `chunkCount` after a failover.
`RecoveryScenarioTest#writeAcknowledgedAs*` erases two disks without waiting for replication, which the other directed tests do.

## What the narrower checks found

No fault of the product. Every seed that failed was a fault of a check:

- `IntactDiskCheck` first identified a row by its content. A link sends a lost row again, to the same position, so the rewound cluster seemed to have had it. It now uses the receipt.
- `CheckpointWorkload` compared a cluster that had gone Offline while the request waited, and had applied the checkpoint during its rewind.
- `IntactDiskCheck` also required a bulk row that ranks below a row from before the cut. That never reaches the row store, so it leaves with the log.
- The exemption for a discarded witness ended with the rejoin, but the report can follow that. Such a stream also has an unknown end after a promotion: its export is then incomplete, and has every row.
- The new form of that exemption forgot a cluster that a failover, and not an operator, had made Offline.

**Tests of the checks:** `HistoryTest#requiresRowOfLoad*+rejectsOutdatedReadDuring*`, `UnreportedLossCheckTest#missingRowOfALoad*`.
With the export of replaced replicas removed from the product, `IntactDiskCheck` failed 2 of 300 `MAJORITY_LOSS` seeds; most such seeds erase the disks that had the rows.
The other narrowed checks were not tried against a planted fault.

## A second pass

A second reader (a model) found that several of the new forms were still wider than their reasons.

| check | before | now |
| --- | --- | --- |
| `RoleTransitionCheck` | The Active could begin an epoch at any time. | A server of the Active must have restarted in the previous epoch. |
| A discarded witness | Any `rejoin --discard` justified a report of every partition. | Most of that partition's replicas must have crashed before the witness had a copy again, and one of them must have followed the continued stream for at most 1 s. Without that second, 1 of about 2,300 seeds failed: its replica became the leader before it could know. This found a [false report](false-report-after-discard.md). |
| Staleness | Half of it was compared with the bound, so one wrong clock could add 10 s. | 5 s. With several wrong clocks, only the offset counts twice. |
| A link's backfill | No inbound row of the run was checked in the stream. | Those from before the lost rows must be complete, in order and unique, and no refused write may arrive at any time. |
| `CheckpointWorkload` | It skipped a cluster that had gone Offline during the request. | Only after a failover or a loss. |
| `StatusCommandTest` | It repeated a wrong output for 2 minutes. | It repeats only an output whose switchover is blocked, as by a starved server. The first other one must be right. |
| `HttpProducerCases` | It retried every 503. | It retries only one that wraps the expected conflict. |

Since a restart without a witness begins an epoch, `ForkScenarioTest` had lost its forks within one epoch. They still occur if a server that was cut off before the
copies outlives the restore: it counts as a witness. `ForkScenarioTest#*WithinOneEpoch*` covers them. Their report still
[covers surviving writes](stream-forks.md#the-writes-that-a-resolution-keeps), as `MAY_BE_LOST`, which is an expected failure again.

`ExemptionTest` plants the faults of the first two rows. The other rows were not tried against a planted fault.

## What remains, and why

- A partition whose report covers surviving rows has no model of its stream, so order, exactly-once and the report's counts are not checked there.
- After a recovery from a restarted seed, the stream checks use the position at which the stream continues, and not the report's lower cut. That requires more rows, not fewer.
- On real processes an incomplete export needs no reason. A follower that is briefly behind can get a snapshot, so a rule would depend on the machine's load.
- On real processes the test does not see when the pair acknowledges an inbound row. Such a row is required once a strong read has shown it, and at the end, but not in an export
  or below a watermark. The simulator checks both.
- A read that may show a replayed row counts as stale on real processes, because the history does not know the replay's version.
- The simulator's last check reads every block, as `baton verify` does, and so triggers the repair of damage that nothing else has read.
- `TimeCheck` compares a staleness only with the age of the run, so it finds none that is too low.
- `RoleTransitionCheck` does not model whether a restart had a witness. `RestoredMajorityScenarioTest#onlyARestartWithout*` tests that.
- With several wrong clocks, `TimeCheck` does not model which of them the agreed time may follow.
- `ROLLBACK` restores no disks while a server is down. Without that condition 300 seeds of it passed, but the change shifts the schedules of the other seeds, and those were not run.
- No test is known to reach a rewind that finds expired rows reclaimed beyond the cut. One was tried, and the rewind was possible: the comparison is with the time of the
  activation, which follows all that the old Active has reclaimed unless its time was ahead.
- The simulator does not run Netty, TLS, HTTP, the log's files, RocksDB or ZooKeeper, and random faults on real processes include no wrong clock, fork, last resort or power loss.
