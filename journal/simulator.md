# The simulator

## Problem

The guarantees depend on races that last milliseconds: a leader that is elected between a fence and
the role record, a role store transaction that applies after its timeout. A test on real processes
meets few of them, and cannot repeat one.

## Design

`verification.simulation` runs the production `Node`, `ClientCore`, `LoadProducer` and inbound link
on one thread. Every message passes through the real codec.

| package | job |
| --- | --- |
| `runtime` | event queue, processes with pauses, clock offsets and rates, TCP-like connections |
| `storage` | log store and row store that lose unsynced data, role store with stale reads and late commits |
| `cluster` | the pair, and a third cluster with another partition count |
| `workload` | clients, named producers, loaders, misrouted requests, checkpoint comparisons |
| `fault`, `operator` | independent of the workloads; each run enables a random half of the fault kinds |
| `check` | what needs a view of every disk and message |

A seed draws the deployment and tiny limits (128-byte pushes, 256-byte caches, 16 KiB log budgets), and runs 25 s of
faults and commands: switchovers, failovers, aborts, `offline`, rejoins, replays and server changes. Three seeds in ten
begin with a failover that loses a long tail. The run then heals everything and requires a rejoin, a switchover, a
write in every partition, a drained link and equal replicas, each within 30 s. The history is checked last.

Faults stay within what the design tolerates. A cluster loses a disk only while all its groups are intact, and an old
copy is one that the role store's record exposes. Monotonic clocks differ by up to 4.9%. The third cluster has no lost
disks and no log budget, because the checks expect each of its rows in the pair's stream, which a backfill does not give.

```
mvn test -pl baton-verification -am -Dtest=RandomSimulationTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dbatondb.simulation.firstSeed=551 -Dbatondb.simulation.seedCount=1 -Dbatondb.simulation.trace=true
```

`SeedRunner` is a main class with the same properties. The default is 32 seeds per core, and at least 200.

## Choices

- **Check at the moment of the event, not only the history.** An acknowledgement before the fsync loses
  data only if a majority then crashes within 3 ms. Looking at the disks when it is sent catches it in
  every run. The promotion is checked in the same way.
- **Check the stream, not only the reads.** Keys are overwritten often, so a lost or repeated write is
  usually hidden before anyone reads it.
- **Misrouted requests.** Real clients learn of a role change before a stale server can mislead them, so
  one workload sends single attempts to arbitrary servers.
- **Scripts as regression tests, not seeds.** Any change to the code shifts the random numbers. Each
  script in `RegressionTest` was seen to fail with its fix removed.

- **One timeline per failover.** `History` checks the period between two failovers as a history of its own, without
  the acknowledgements that a report has revoked. It cannot know the version of a replayed row, so it counts reads that
  may show one as stale. `ReadCheck` closes that gap from the committed rows, which are keyed by epoch and position.
- **Keep every member's log.** A majority is counted over the logs of all members that ever existed, with the entries
  that a snapshot skipped copied in. A lost disk or a moved replica therefore hides nothing from the checks.

With failovers, 1,000 seeds take 37 to 44 s on 10 threads. They have about 920 failovers, which lose 35,000 rows.
Before that, measured on a shared 32-core machine: 2,000 seeds in 19 s on 20 threads, or 0.19 s of one thread per seed;
0.27 s with leases and under other load. A seed has about 7 epoch changes, 1,100 acknowledged writes and
1,300 key reads.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| A sender that read from disk waited for the next ship interval or progress report after each read. Catch-up was limited to one push per interval, and fell below the write rate. | 3 of the first 2,000 seeds: no switchover completed | continue as soon as the read returns |
| After a crash the row store may hold rows from beyond its saved state. A replayed checkpoint took a snapshot with those rows, so equal replicas compared as different. | the checkpoint workload, within its first 50 seeds | apply a checkpoint only once it is durable, and take no snapshot for one that was in the log at start-up |

Two kinds of report were errors of the checks:

- The promotion check compared the fence's checksum on every replica. A deposed leader can hold an
  uncommitted fence at the same position (9 of 12,000 seeds). It now needs one checksum on a majority in
  both clusters.
- Once snapshots existed, a fence could arrive inside one, and copied rows have no position (3 of 10,000
  seeds). The checks now read installed snapshots. Those runs also showed that a new leader with an old
  progress report offers a snapshot that nobody needs. The next report withdraws the offer, so only a
  partition small enough to be copied before then is affected.

### Failovers, rejoins and disks

The regression tests are in `FailoverRegressionTest` unless another is named.

| bug | found by | fix |
| --- | --- | --- |
| A failover left a write unacknowledged, and the leader kept its sequence as pending. Active again later, it admitted a batch against that old cursor, and every replica halted on applying it. | 2 of the first 200 seeds | forget pending sequences when the other cluster's records arrive |
| If the seal had reached the new Active, the export read on into the new stream, and listed live rows as lost. | 3 of 200 seeds | no export without a tail |
| `knownPosition` could be a position of the new stream, which the old cluster already followed. | the log of those seeds | use only progress from before the new epoch |
| After `rejoin --discard`, a server that had not learned of it took new replicas into its old Raft group. A rejoin could also end on the reports of servers that were about to erase their disks. | reading; the first also by 1 of 600 seeds | messages carry the disk's generation, and the rejoin checks the topology's version. The second race has a check in `PromotionCheck`, but no script. |
| A replica that was filled from a snapshot exported the tail incompletely, although its followers had all of it. | reading | a follower with the whole tail asks for the leadership, and keeps it |
| Such a leader also let its followers truncate rows that the Standby lacked. | the test of the next row | release nothing while the leader's log begins after the needed position |
| The cursor of an incomplete export made a later, complete one skip rows, and the report claimed a complete export. | reading | one producer per start position |
| A leader that was replaying its log sent a snapshot with later rows, so equal replicas differed at a checkpoint. | 1 of 2,500 seeds | the snapshot carries the index up to which that can happen |
| A stale read of the loss report halted the server that was asked to start a role change. | 1 of 2,000 seeds | answer `UNAVAILABLE` |
| A server that restarted with a stale catalog let its inbound link release rows that were never sent. `RegressionTest`. | 1 of 6,000 seeds | confirm the catalog at start-up |
| A replica that was being deleted never answered its waiting reads. `RegressionTest`. | 1 of 7,000 seeds | fail them |
| A slow read could be served after its keyspace was dropped, and then returned no rows. `RegressionTest`. | reading | fail a read whose keyspace is no longer live |
| A slow scan of a link's cursors returned values that late writes had passed. The log was gone up to there, so the link began a needless backfill. It has no script. | 1 of 7,000 seeds | scan once more if the cursors are below what has been released |
| A leader that alone could not renew its lease kept its partitions, and refused their writes indefinitely. `LeaseScenarioTest`. | the `client` scenario | hand over to a replica with a lease |
| `listTables` and `dropTable` took a stale server's catalog over the client's newer one. `ClientScenarioTest`. | the `client` scenario | use the newer one |

Errors of the simulator itself:

- The first majority check rejected an entry on two of four voters. The leader had already removed one voter in memory,
  and any quorum of the four has the entry, so half of an even number was accepted. That would also have hidden a wrong
  quorum size. The check now needs more than half, and sees a membership as soon as a server submits it to its log.
- The scenario of every client call skipped the final checks. They expected the rows of its dropped table; they now require
  those to be gone from every replica.
- Frames that were queued under a bandwidth limit kept their arrival times after it ended, which stalled one rejoin.
- Random runs never failed over automatically at first: the server refused their policy, and a refused command is legal.

### A run of 100,280 seeds

At commit e065920, 24 of 100,280 seeds failed: one wrong answer, 19 without progress in a final step or check, and four errors of
the simulator. Each has a diagnosis. `SeedRegressionTest` runs all 24, and has scripts for the founders and the switchover.

Seeds that passed on a later commit were run again at e065920 with only the files of the suspected fix replaced, since an
unrelated change can shift a schedule. Seed 1006435 and the six of the second row pass with `ReadPath` and `Replica`, and the seven of
the third row with `TableLink`. For the second and third rows, that is the only evidence: their traces were not read.

| seeds | symptom | cause | fix |
| --- | --- | --- | --- |
| 1006435 | a strong read returned no row | west-3 accepted the read at 19.17 s with a disk delay of 2.5 s. Its replica was dismissed at 21.35 s, and it returned an empty page from the dropped keyspace at 21.69 s. | a0eb80a: fail such a read |
| 1000760, 1007759, 1025530, 1027966, 1033613, 1034183 | a misrouted request had no answer | a deleted replica did not answer its waiting reads | a0eb80a |
| 1013882, 1025896, 1032242, 1033154, 1049119, 1065918, 1085974 | the pair's stream lacked inbound rows | a needless backfill after a slow cursor scan; a backfill omits overwritten versions | a0eb80a |
| 1052673 | the same | The source released its log by the Active's cursors during a rejoin of 15 s. A rejoin ends at positions from its beginning, so the new Standby lacked released rows, and a failover 1 s later forced a backfill. | release nothing during a rejoin |
| 1013475, 1028306, 1083311, 1086118 | a rejoin never ended | `rejoin --discard` was aborted, and a drain moved a replica before two founders of another partition had restarted. Nobody founds a group after the first move, so that partition never had a leader. | the first move waits for a leader in every partition |
| 1073564 | no switchover started | A drained server still led a partition, and got no progress reports, which go only to the placement. Leaderships did not move during a switchover, and the pauses between the attempts missed the balancing tick. | a leader outside the placement hands over during a switchover too |
| 1015525, 1073483, 1085414, 1092531 | the simulator refused a machine's name | a late `AddServer` added a removed server again under a new id, which the product allows | the simulator restarts that machine under the new id |

The wait for every leader was later replaced; see [membership](membership.md). One gap remains. A link whose view
of the target's roles misses a rejoin can still release rows too early, which costs a backfill.

## Scripted scenarios

| kind of fault | tests |
| --- | --- |
| fence | `FenceScenarioTest` |
| drain | `DrainScenarioTest`, `RollbackScenarioTest` |
| failover | `FailoverScenarioTest`; `LeaseScenarioTest` for the faults that must not stop writes |
| rejoin, log retention | `RejoinScenarioTest` |
| bulk load, inbound order, retry | `ProducerScenarioTest` |
| disk error, empty or old disk | `DiskScenarioTest` |
| client, client storm | `ClientScenarioTest`. It has 4,000 clients at 1,000 requests/s, and cannot show CPU or memory limits. |

## Can it fail?

Each row removes one rule from the production code, and runs 200 seeds.

| change | failed seeds | caught by |
| --- | --- | --- |
| no fence check in admission | 0, then 3 | `AcknowledgementCheck`; scripted in `FenceScenarioTest` |
| promote 1 s after the fence, drained or not | 50 | `PromotionCheck` |
| count a received but uncommitted fence as drained | 21 | `PromotionCheck` |
| count a fence of another epoch | 186 | `PromotionCheck` |
| no sequence check | 200 | history |
| no gap check | 45 | `StreamCheck`, history |
| a follower acknowledges before its fsync | 200 | `AcknowledgementCheck` |
| no ReadIndex | 41 | history |
| a fenced read without a confirmed role record | 1, then 9 | history |
| treat an unknown role store outcome as committed | 49 | `AcknowledgementCheck` |
| versions from the wall clock alone | 80 | history |
| truncate the log before the row store is saved | 130 | a server halts |
| truncate the log before the Standby has it (before snapshots existed) | 63 | progress |
| truncate the source's log before the link's target has it | 108 | progress |
| vote before the vote is durable | 0, then 200 | `VoteCheck` |
| promote a failover after 3 s | 4 | `AcknowledgementCheck`, misrouted reads |
| acknowledge and read without a lease | 6 | misrouted reads, history |
| accept an old disk | 2 | `CommittedRows`, `AcknowledgementCheck` |
| a rewind keeps the tail's rows | 24 | equal replicas, checkpoints |
| the new Active's progress confirms the old tail | 15 | `LossCheck` |
| replay above the lost version | 25 | `LossCheck` |
| a loader does not go back after a failover | 18 | progress, history |

The wrong guess was that generic faults would reach the fence, the central rule. They never did: a server
must miss the role record, lose its leadership, and regain it behind the fence while it still holds a lease.
The second figures follow two faults built for this, `freezeBeforeFence` and `freezeAfterFence`. Voting twice
needs a crash within one fsync of a vote and a second candidate in the same term, which these runs do not produce.
`VoteCheck` therefore looks at the disk whenever a vote is sent.

A second run of the same 100,000 seeds, at 8df2e46, had no wrong answer and 10 of those failures. All 24 seeds pass from 57a6461 on.
