# Power loss on separate machines

Killing a process keeps the page cache, so no test on one machine shows a missing `fsync`. These runs use virtual
machines whose data disk drops every unsynced write on a power loss.

Setup: 3 + 3 servers of 4 cores, three role store members on machines of their own, 16 partitions, 70 ms between the
clusters. `baton bench` ran 200 clients with 10,000 writes/s, 5,000 bulk rows/s and 1,000 look-ups/s. Each machine
restarted its process about 1 s after the loss. East stayed Active, so every row had to come from its own disks.

One run has four power losses: one server, two of the three, all of east, and all nine machines within 1.5 s.

| run | acknowledged writes | lost | wrong reads | failed writes | longest wait | `verify` |
| --- | --- | --- | --- | --- | --- | --- |
| first | 904,632 | 0 | 0 | 287,868 | the 30 s deadline | equal, after a manual repair |
| with the fix below | 1,395,000 | 0 | 0 | 0 | 7.9 s | equal |

## The role store did not come back

In the first run, two of the three members exited with `No snapshot found, but there are log entries`. Their
`snapshot.0` had 0 bytes: ZooKeeper syncs its transaction log, but not the empty snapshot of a new member. The third
had joined later, and a snapshot from the leader is synced. Servers do not start without the role store, so the pair
stayed down until the members were started with `zookeeper.snapshot.trust.empty`.

| option | result |
| --- | --- |
| always set `trust.empty` | rejected: a member that has lost a later snapshot would vote with part of the data |
| sync every snapshot (`SyncedSnapshotLog`) | chosen; one `fsync` per 20,000 transactions |

We had assumed that only our own log and row store needed this test. The empty file also shows that the machines do
drop unsynced data. In the second run the loss of all machines came first, 20 s after the role store was created.

## One server stops

Same machines, 20,000 writes/s, 7,000 bulk rows/s and 2,000 look-ups/s; one run of 10 s each, and nothing lost.

| fault | write p99 | longest write wait | target |
| --- | --- | --- | --- |
| none | 27 ms | 51 ms | |
| SIGTERM | 51 ms | 92 ms | 100 ms |
| SIGKILL | 406 ms | 800 ms | 1.5 s |
| SIGSTOP for 4 s | 385 ms | 852 ms | 1.5 s |

This is not the peak load: at 30,000 + 10,000 rows/s, the p99 without a fault was 70 ms.
