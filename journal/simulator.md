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
| `runtime` | event queue, processes with pauses and clock offsets, TCP-like connections |
| `storage` | log store and row store that lose unsynced data, role store with stale reads and late commits |
| `cluster` | the pair, and a third cluster with another partition count |
| `workload` | clients, named producers, loaders, misrouted requests, checkpoint comparisons |
| `fault`, `operator` | independent of the workloads; each run enables a random half of the fault kinds |
| `check` | what needs a view of every disk and message |

A seed draws the deployment and tiny limits (128-byte pushes, 256-byte caches), runs 20 s of faults and
switchovers, heals everything, and then requires a completed switchover, a write in every partition, a
drained link and equal replicas, each within 30 s. The history is checked last.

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

Measured on a shared 32-core machine: 2,000 seeds in 19 s on 20 threads, or 0.19 s of one thread per seed;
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
| vote before the vote is durable | 0 | **not caught** |

The wrong guess was that generic faults would reach the fence, the central rule. They never did: a server
must miss the role record, lose its leadership, and regain it behind the fence while it still holds a lease.
The second figures follow two faults built for this, `freezeBeforeFence` and `freezeAfterFence`. Voting twice
needs a crash within one fsync of a vote and a second candidate in the same term, which these runs do not produce.
