# The independent audit

Every auditor and reviewer in this journal is a model.
The auditor wrote none of the product. It listed the promises (`docs/guarantees.md`), read admission, reads, leases, role
changes, the disk check, loss export, rewind, snapshots, producers, loads and links against them, and recorded what
clients sent and got back while real processes failed.

## Findings

| finding | how it showed | fix |
| --- | --- | --- |
| After a system suspend, a cut-off old Active answered strong reads although the other cluster had been promoted (P5, P7). | By reading: the lease must count pauses, but `System.nanoTime` omits a suspend. SIGSTOP and the simulator's pause both keep that clock running, so no test could see it. A new simulator outage, `SUSPENDED`, failed on all 3 seeds. | `Lease` drops every earlier proof when the wall clock steps forward against the monotonic one by over 100 ms. |
| The undetected old disk, the clock assumptions and cursor expiry were missing from the documents, or scattered. Four server settings were not listed. | By reading | `docs/guarantees.md`, `docs/configuration.md` |

The first version of the suspend scenario passed without the fix: the new role record waited in the servers' sockets.
The cluster must be cut off for the whole suspend.

For the lease, `CLOCK_BOOTTIME` would be exact, but needs a native call per platform. Measuring the lease on the wall clock
alone would make it depend on backward steps. The chosen check can only shorten a lease, and a false alarm costs one renewal.
No clock reveals a freeze that a hypervisor hides from the guest, so that stays a documented limit.

## The random fault test

- **Rounds, not independent fault threads.** A pair survives only one lost disk per partition at a time, and a round that ends
  healthy gives each disk fault a known start. It also turns liveness into a check.
- **No tolerated errors.** The clients' timeout exceeds every fault, so any error of a Java client or a started load fails the
  run, in forced failovers too.
- **Replay only in the second half.** The history does not know a replayed row's version, so from the first replay on it cannot
  require that lost writes stay absent.
- **Exports are checked against receipts.** Each lost receipt must be in the export with its position, key, version and value.
  Rows of loads and links have no receipt of the pair, so only the simulator checks those one by one.
- Disk faults spare the third cluster and the role store. A role store member with an empty disk is tested in
  `ZooKeeperRoleStoreTest`.

| commit | seed | TLS | time under faults | rounds | writes | key reads | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a324490, before the lease fix | 7 | yes | 30 min 5 s | 119 | 845,982 | 321,219 | passed |
| b76ef5c | 23 | yes | 16 min 16 s | 65 | 488,637 | 180,120 | passed |
| a0eb80a | 31 | no | 3 min 2 s | 13 | 103,751 | 42,273 | passed |

The first run had 34 forced failovers, of which 26 were promoted; all 16,085 lost receipts were in their exports. It was the first
and only attempt with that seed, on a shared 32-core machine with a load average of 30 to 85. The load is about 470 rows per
second: it exercises every path, but is far from the peak.

The random runs found no fault in the product, so two patches in `baton-verification/mutations` check that the new tests can fail.
With `lease-never-expires`, `FailoverProcessTest` fails for the paused and the cut-off Active. With `accept-old-disk`,
`DiskProcessTest` fails.

## Two earlier test corrections

- `LoadCommandWorkload` reran `baton load` after a timeout before the load began. A load that had begun still had to succeed, but
  the rerun also applied in tests without any fault, where it would have hidden a command that cannot connect during a
  switchover. It now needs an injected fault.
- The paused-leader test healed the links before it fetched the load's version. Its assertions were the same, but the load's
  acknowledgement entered the history only after the healing, so reads in between were not held to it. The version is now fetched
  before the cut, and the acknowledgement is recorded when the loader exits.

## A corruption that damaged nothing

The disk test inverted bytes 64 to 319 of each file. In the first segment of a new log those are padding, so the server kept
its intact data and rightly answered, and the test failed. The damage now starts at byte 36, in the checkpoint's body.

## Raft, storage, placement and security

A second auditor, who also wrote none of the product, read `baton-raft`, the write-ahead log, the row store, snapshots,
placement, the disk check, the transport, TLS and the permission rules. It found no way to lose an acknowledged write, get a
wrong answer or pass a permission. It found four states that never end, all by reading, and each test failed before its fix.
[The library assumptions](library-assumptions.md) have two more faults.

| finding | why no test saw it | fix |
| --- | --- | --- |
| One idle or leaderless replica kept the whole log of its server. The log is freed oldest segment first, and the replica could truncate neither its last entries nor, after a restart, any. The disk then filled, and every partition on it refused writes. A Standby that waits for snapshots has such replicas while it stages the others through its log. | The simulated log frees each group by itself, and heartbeats keep healthy groups moving. | Over the budget, such a replica writes its retained entries again (`LogRewrite`). A restarted replica counts its saved index as committed. |
| A leader whose disk hung kept its partitions, since its followers form the quorum. It refused all writes once its buffers were full. | Slow disks in the simulator always recover. | After 3 s without a completed sync it passes its leaderships on (`SyncMonitor`). |
| A follower that had saved a snapshot, and died before its log skipped ahead, refused every older snapshot. If the sender stayed down, the new leader needed that follower to commit, and a commit to make a later snapshot. | The window is one sync wide, and every server returns at the end of a seed. | The follower keeps its rows, and moves only its log's base. |
| In a cluster with one replica, a move never ended: the new replica asked only the other placed servers to add it. | Random runs have at least three servers. | It asks every server of its cluster. |

For the pinned log, freeing segments out of order would have changed the format, and lost the check that no segment is missing.
Truncating up to the applied index is not enough, because uncommitted entries must stay. For the hung disk, ending the process
would turn one storage outage of a whole cluster into a restart of all its servers.

Removing a server that still runs, but is cut off together with the Active, can defeat the lease: a removed grantor counts as
having confirmed every record. [Such a removal is now refused](leases-and-failover.md#removing-a-grantor).

## The random fault test under heavy load

One history of 30 minutes at 45,000 rows/s would have 80 million writes, and the checker copies them once per failover.

| option | result |
| --- | --- |
| unrecorded background load, or a sample | rejected: most rows would be unchecked |
| a second, compact checker for unique keys | rejected: it would not check overwrites, deletes or reads |
| one table, with a key prefix and a history per period | built. Every audit had to read all earlier periods again. |
| a table and a history per period | chosen. The same checker sees every row, and the last audit compares each earlier table with its digest. |

A rehearsal with TLS and seed 42 ran 10 rounds in 199 s, with 7.0 million recorded heavy writes, 35,000 per second of the 45,000 offered. It passed.
The audit of a full period took 90 s.

## A check of the changed tests

A third auditor, who wrote none of the changes, compared each changed test and checker with the previous release.

| change | verdict |
| --- | --- |
| `Audit`, `RecordedTables`, `Failovers` | As strict. Every table gets the same history checker and the same three sources. The scan only bypasses the delay proxies, and the rate only throttles `verify`. Under heavy load, an ended period is compared with its digest at the last audit only. |
| `RandomFaults` | The same check of exits, moved. |
| `DurableLogs` | At least as strict. A strict majority of a submitted membership is at least half of the one before it, which the old rule accepted. |
| dropped tables in `CommittedRows` | As strict. Replicas must equal the remaining rows, so a row of a dropped table that stays is a failure. |
| `RandomizedRaftTest`, `SnapshotTest` | The compaction floor had no caller in the product. The random test still compacts beyond a lagging follower. |
| `AccessRulesTest` | It covers the same records, through the nested sealed type. |
| `ExpiryScenarioTest`, `RetentionScenarioTest` | Split without a change of an assertion or a timing. |
| `LinkFixture` | Each value keeps at least its old size in the log. |
| `LossScanTest`, `RocksRowStoreTest`, `RowReaderTest` | The row count is still asserted, the saves scale with the compaction trigger, and the removed overload had no caller. |
| `LimitsTest`, `MemoryBoundsTest` | **Weaker, and corrected.** The largest row was one repeated character, so record compression left a quarter of its bytes for the log, its cache and the peers' queues. It is now random text, and both pass. |

The other tests that depend on a log's size write random bytes, write records below the threshold of compression, or assert
that the snapshot or backfill took place.

The same auditor read the product's other changes, and found no lost write or wrong answer: record compression, the release
of held writes, deferred role records, `LogRewrite`, `SyncMonitor`, `FollowerSink`, the byte limits, the Java table files,
`TombstoneHold` and the founding placement. Two limits remain:

- Compressed records are a new type under the same format version, so an earlier release cannot apply them. The manual now
  says to upgrade both clusters together.
- `FrameGate` gives a large frame 5 s while others wait, whatever its size. Slow clients that together exceed the budget can
  therefore time each other out repeatedly. This was found by reading, and not reproduced.

## The final audit

A fourth auditor, who wrote none of the product, repeated the audit with default settings and TLS. It found no lost write and no
wrong answer. It changed only tests and documents.

### The random fault test

At e55ce05, seed 90417 passed on its first attempt, with 30,000 rows/s offered, on 16 cores that other jobs shared.

| time under faults | with audits | rounds | surviving writes | key reads | promoted failovers | exported rows |
| --- | --- | --- | --- | --- | --- | --- |
| 30 min 13 s | 51 min | 75 | 43,956,573 | 793,612 | 16 of 21 | 625,811 |

The heavy load achieved 23,700 rows/s, since its clients wait during faults. Every export was complete, and had every lost receipt.
Three small changes of the product followed that commit: 44d5806, 7f21d23 and d4da48b. The last runs below include them.

### 100,000 new seeds

| commit | seeds | failed | acknowledged writes | reads | forced failovers |
| --- | --- | --- | --- | --- | --- |
| 1afdb72 | 5,000,000 to 5,099,999 | 1 | 115 million | 128 million | 93,985 |
| e8b35be | the same | 0 | 115 million | 128 million | 93,985 |

Seed 5049012 reported that the last write of the inbound link was missing. **The simulator was wrong.** It took the link as
caught up once the pair had as many rows of each version as the source. The source's clock was ahead, so the pair's hybrid clock
followed the link's rows, and a client write got exactly the version of the row that was still pending. The trace shows both
receipts, and the link retrying when the check ran. The wait now counts only inbound rows, which is stricter, and the seed is in
`SeedRegressionTest`. The other 15 batches of 6,250 seeds kept their trace digests. A second reader confirmed that the wait is stricter.

In these runs `StreamReceiver` logged 56 times that replication "has stopped" at a record that does not continue its stream. It
refused those records, and every seed converged. A delayed push from before a failover's cut is the likely cause, but none was traced.

### Power loss and role changes on separate machines

Setup: 3 + 3 servers of 8 cores, three role store members, a third cluster of three servers, 16 partitions, 70 ms between the clusters.
`baton bench` offered 90,000 rows/s on three machines, and all were acknowledged: 60,000 from 1,500 clients, 20,000 in bulk and 10,000
inbound, with 6,000 look-ups/s. A power loss drops unsynced writes, and the processes started again 1 to 4 s later. At each power loss, a
server of the pair had at least 29 row files, and had deleted at least 9 log segments, so the log alone could not restore its rows.

| commit | faults, in order | checked writes | lost, unreported | wrong reads | failed requests | longest write wait | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1afdb72 | power loss of one server, a majority, the Active, the Standby, and all 12 machines | 18,901,794 | 0 | 0 | 0 | 19.0 s | equal |
| 1afdb72 | a switchover; another with a power loss on the Active; a cut link for 4 s, power loss of the Active, failover, rejoin, switchover | 17,100,196 | 0 | 0 | 0 | 16.2 s | equal |
| e8b35be | power loss of one server, a majority and the Active; failover from a running Active that is cut off; its power loss before the report is final; power loss of the new Active during the rejoin; switchover | 21,601,194 | 0 | 0 | 0 | 15.6 s | equal |

| failover | exported rows | acknowledged rows that `bench` found absent | `missing` in the report | `missing` after a replay | rejoin under load |
| --- | --- | --- | --- | --- | --- |
| second run | 360,601 | 234,638 | 234,638 | 0 | 26 s |
| third run | 428,954 | 280,380 | 280,380 | 0 | 70 s, with the power loss |

The generator and the report count independently, and agree exactly. The four switchovers paused writes for 131 to 534 ms.

These runs were too short to fill 48 sorted runs at the usual flush size, so they do not show a power loss during a large compaction.
In the third run the new Active had 250 to 387 row files during the rejoin, against about 140 at that data size in the first. That
was not investigated.

### Promises and changed tests

| subject | result |
| --- | --- |
| the names in the documents | Every test, method pattern and link exists. |
| promises outside `docs/guarantees.md` | 16 rows were added to it. Two had no assertion anywhere: `node safe-to-stop`, and the leadership transfer on SIGTERM. Both now have a test that passes. The second fails if the server is killed instead. |
| the removal of a grantor | Correct by reading: the removal checks the versions of both documents, and a removed server counts as confirmed, but never as silent. On real processes with two dead grantors, `node remove` was refused and a failover was blocked. With `--powered-off` the removal and the failover completed, and the removed server halted at its next start. That check was manual: only the simulator repeats it. |
| `node remove` of a server whose partition has no majority | It waits for ever, and reports "0 replicas left". The wait is now a documented limit. |
| `compactionKeepsTheHighestVersionAndBoundsTheFileCount` | As strict: it saves 1.5 times the permitted file count, against 1.56 before. With compaction disabled it does not end within 150 s, and with last-write-wins merging it fails. |
| the random text of `LimitsTest` and `MemoryBoundsTest` | Base64 has 6 bits a byte, so entropy coding leaves about three quarters of it in the log. Accepted: the paused replica's backlog is still over 400 MiB, against a heap of 256 MiB. |

## The audit of the threaded write path

A fifth auditor, who wrote none of the product, repeated the audit after the codec threads, deferred sealing, `ReceiptLog`, the lazy
hash index and the paced flushes. It used default settings and TLS, and found no lost write and no wrong answer.

| finding | how it showed | fix |
| --- | --- | --- |
| A replaced disk was never rebuilt. Since 666cbde an open snapshot session outlasts 10 s of silence. When the log overtook it, it was opened again with a new timeout, so a server's former members held both of the leader's slots for ever. | Seed 7023210: the disk was erased during two snapshots, with a log budget of 16 KiB. | 5d5bd84: only a member that has answered recently gets a new session. |
| "Replication has stopped" was a false alarm. A cut-off old Active got the new epoch's records before the failover's role record, and rightly refused them. It then kept an error in its status, which raises a critical alert, until its rejoin. | 37 log lines in about 50,000 seeds. All four traced seeds (7015429, 7015519, 7070189, 7095676) had this cause. The earlier guess, a delayed push from before the cut, was wrong. | 3f52a91: a record of an epoch that the server does not know yet is refused without an error. The next 100,000 seeds logged none. |

Each fix has a scripted scenario, which failed on all three of its seeds before the fix.

### Seeds

| commit | seeds | completed | failed |
| --- | --- | --- | --- |
| 3d59ded | 7,000,000 to 7,014,999, and from 7,065,000 | 50,000; stopped for the first fix | 0 |
| 3f52a91 | 7,000,000 to 7,099,999 | 100,000, with 115 million writes, 128 million reads and 93,893 forced failovers | 1 |
| 5d5bd84 | from 7,020,000 | 20,000; there was no time for the rest | 0 |
| 22d0b9c | from 9,000,000 | 15,000 | 0 |

`SeedRunner` used a parallel stream, which left about a third of its threads idle for most of a batch. It now hands out single seeds, and
each log line names its seed.

### The random fault test

Each run passed on its first attempt, with 15,000 rows/s offered, on cores that it shared with the simulator.

| commit | seed | time under faults | rounds | surviving writes | key reads | promoted failovers | exported rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3d59ded | 61553 | 15 min 2 s | 32 | 11,162,895 | 351,133 | 9 | 166,518 |
| 175eb6a | 28841 | 10 min 7 s | 23 | 7,938,399 | 253,003 | 6 | 56,341 |

### Power loss and role changes on separate machines

Setup: 3 + 3 servers of 8 cores, three role store members, a third cluster of one server, 16 partitions, 70 ms between the clusters.
`baton bench` offered 60,000 rows/s from 500 clients, 25,000 in bulk and 5,000 inbound, with 6,000 look-ups/s. The third run offered
150,000 in bulk, and achieved 122,000.

| commit | faults, in order | checked writes | lost, unreported | wrong reads | failed requests | longest write wait | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3d59ded | power loss of one server, a majority, the Active, the Standby, and all ten machines | 18,675,001 | 0 | 0 | 0 | 14.0 s | equal |
| 3d59ded | a switchover; another with a power loss on the Active; a cut link for 4 s, power loss of the Active, failover; power loss of the new Active during the rejoin; switchover | 18,675,001 | 0 | 0 | 0 | 17.4 s | equal |
| 3f52a91 | power loss of the Standby for 20 s and of one Active server; of the Standby again during its catch-up; of the Active; switchover | 18,568,156 | 0 | 0 | 0 | 10.3 s | equal |

The failover exported 364,012 rows. `bench` found 236,301 acknowledged rows absent, the report listed exactly as many as `missing`, and
none after a replay. The four switchovers paused writes for 93 to 103 ms.

Several power losses hit a flush, and left a staging file. In the third run, all three Standby servers had used their parallel flush
threads before their second power loss. No restart found more than one staging file, so these runs do not show a power loss between
two concurrent flush tasks. As in the earlier audit, the new Active had many row files during the rejoin, 319 to 340. That was not investigated.

### Promises

`docs/guarantees.md` lacked `--expect-epoch`, the renewal of certificates, that a cut link starts no automatic failover, and the
warm-up's plaintext ports. Every test, method pattern and link that it names exists.

## The audit of the bulk throttle

A sixth auditor, who wrote none of the product, read its changes since 3f52a91 (`BulkThrottle`, `Batcher`, the snapshot fix) and repeated
the audit. Every run in the tables is of 741114a, and passed on its first attempt. Real processes had default settings and TLS. It found no lost
write and no wrong answer, and changed only documents.

| run | seeds | writes | reads | forced failovers | failed |
| --- | --- | --- | --- | --- | --- |
| simulator | 11,000,000 to 11,099,999 | 115 million acknowledged | 129 million | 94,526 | 0 |
| random faults for 15 min 13 s, 42 rounds, 15,000 rows/s offered, on cores shared with the simulator | 47219 | 11,513,156 surviving | 404,355 | 8 promoted, with 221,877 exported rows | 0 |

### Power loss and role changes on separate machines

Setup: 3 + 3 servers of 4 cores, three role store members, a third cluster of one server, 16 partitions, 70 ms between the three sites.
The first two runs shared a pair. `baton bench` offered 25,000 rows/s from 200 clients, 4,000 inbound and 3,000 look-ups/s, with 40,000 and
50,000 in bulk, of which it achieved 40,000 and 42,000. The third run had only `--bulk-rate max`, which achieved 311,000, and 1,000 look-ups/s.

| faults, in order | checked writes | lost, unreported | wrong reads | failed requests | longest write wait | `verify` |
| --- | --- | --- | --- | --- | --- | --- |
| power loss of one server, the Active and the Standby; switchover | 8,452,500 | 0 | 0 | 0 | 12.0 s | equal |
| `switchover --now` over a cut link, and power loss of the whole Active before it could drain; a cut link for 4 s, power loss of the Active, failover; power loss of one server of the new Active during the rejoin | 8,887,500 | 0 | 0 | 0 | 13.5 s | equal |
| power loss of the Standby for 12 s; then, during parallel flushes, of the Standby, the Active and the Standby again | 29,442,048 | 0 | 0 | 0 | no client writes | equal |

The failover exported 317,717 rows. `bench` found 98,513 acknowledged rows absent, the report listed exactly as many as `missing`, and
none after a replay. The plain switchover paused writes for 282 ms. The other had `--max-pause 60s`, and completed after 11.8 s.

Timed power losses had never hit parallel flushes. In the third run, a script therefore sent SIGSTOP to a server once it had at least two
staging files and two running flush threads, and the power loss followed. That caught 8 of the 9 servers in three power losses, and
six restarts found two or three staging files. The first `verify` of that run was ended by the auditor's timeout of 90 s, with no
difference in 22 million rows. The second compared all rows.

These runs do not show a power loss of the role store or the third cluster, or during a large compaction. The earlier audits cover the first two.

### Promises

`docs/guarantees.md` lacked that loads and links yield to applications, and that they then have no minimum rate. The throttle follows the
duplicate and sequence checks and precedes the append, so it can only delay a batch. Every test, method pattern and link that the page names exists.

### A later change

f6efb51 followed these runs. A client now retries a refused write while a responsive server has yet to answer an earlier attempt. By reading,
that is safe: the retry keeps its producer and sequence, the deadline still ends it, and every failure still becomes `OUTCOME_UNKNOWN` if an attempt
is unanswered. Seeds 11,000,000 to 11,000,999 pass with it. There was no time for more, or for a run on real processes.

## The audit of the later change

On 2 cores, `TlsTest.clientWithoutWritePermissionFailsAtOnce` once got `OUTCOME_UNKNOWN` instead of `FORBIDDEN`, because a new client's first
write goes to a guessed leader, and again to the announced one. f6efb51 fixes the client, and the test was not changed. A seventh auditor, who wrote
none of the product, read the fix and found no defect. Its two tests fail without it. Both runs are of 848a402, and passed on their first attempt.

| run | seeds | writes | reads | forced failovers | failed |
| --- | --- | --- | --- | --- | --- |
| simulator, stopped for lack of time before the planned 100,000 seeds | 12,000,000 to 12,071,999 | 83 million acknowledged | 93 million | 68,290 | 0 |
| random faults for 8 min 24 s, 16 rounds, default settings, TLS, 15,000 rows/s offered, on cores shared with the simulator | 120419 | 6,221,190 surviving | 184,911 | 4 promoted, with 78,928 exported rows | 0 |

A temporary variant of `ClientPropertyTest`, with frequent leader changes to a refusing server, passed 4,000 runs. The fix costs time: the refused
write and those behind it wait for the previous server, and are resent with the usual backoff. In virtual time, a paused server delayed the failure
by 2.0 s. One that answered pings but never the write delayed it until the deadline, with 164 attempts in 30 s. A real leader without a quorum
steps down after 0.9 s, and then answers its pending writes. The runs on separate machines were not repeated.

## A loss report that stopped being final

`FailoverProcessTest` once failed after 24 s, because `loss-report --wait 3m` said that the report was not final. By reading, the command
polled any server until the report was final, and then fetched it again, possibly from a server with an older copy. It now uses the
report that ended the wait. That left the same race between two commands. The commands now ask the server to confirm
a report that is not final with a check in the role store, and it refuses with a retryable error if its copy is old. `LossScanTest` reproduces the
race with delayed watches. The process test is unchanged.

The first version confirmed every request. An independent reviewer measured what 4,000 clients with a listener would cost after a failover: a commit
behind their checks took 482 to 1,098 ms, against 3 to 14. Clients and HTTP therefore get the server's copy. They need only its cuts, which never change.

## The audit of the waiting catch-up

The auditors wrote none of the product. No promise was violated. On 2943753, seeds 13,000,000 to 13,099,999 passed (115.5 million acknowledged writes,
94,222 failovers), and so did 12 min 4 s of random faults on their first attempt (seed 130877, TLS, 34 rounds, 9.1 million writes, 9 failovers).

Two runs used separate machines, with one core per server, TLS and 70 ms between the clusters. `baton bench` offered 3,530 rows/s on all paths and 200 reads/s.
Neither had a wrong read or an unreported loss, and `verify` found all replicas equal.

| run | fault | result |
| --- | --- | --- |
| 1, 2943753; 1,182,491 writes | power loss of the Active | Failover, replay and rejoin passed. The report had 4,912 missing rows and the benchmark 4,911. The extra one is probably an unacknowledged HTTP write; that is not confirmed. 59 HTTP writes failed. |
| 1 | power loss of two Standby servers during a catch-up, with `--max-pause 1500ms` | The catch-up outlasted 30 s without a quorum. The drain then exceeded the limit, and rolled back after 1,553 ms. |
| 1 | power loss of the role store's leader | no failed request |
| 2, 11e6095; 892,850 writes | none: a switchover | completed, with a pause of 432 ms |
| 2 | power loss of the third cluster, restarted after 4 s | every inbound row arrived |
| 2 | power loss of two Standby servers as a switchover starts | `notStarted` after 6 s, and no write was refused |
| 2 | the same for 15 s during a catch-up, at a lag of 19.8 s from a cut link and a disk cap | The catch-up outlasted about 35 s of an unhealthy Standby, and completed with a pause of 390 ms. |
| 2 | power loss of the Active, restarted after 32 s | Failover, replay and rejoin passed. The report and the benchmark both had 46 missing rows. No HTTP write failed, and the slowest took 5.8 s. |

### What failed

- The benchmark's HTTP writer learned the Active only from an error response, which a dead cluster does not send. That caused the 59 failures, and 11e6095 fixes it.
- The `notStarted` was an error of the audit's script. It took the command's first line of output for the start of the catch-up, so the power loss came
  before the health check had passed. The corrected script waited for a reported lag, and ran once.
- Run 1 fenced 2 to 5 s into the warm-up of both restarted servers, which took 35 and 42 s. The documents had said "a few seconds". Over both runs it
  took 6 to 10 s on the Active, which runs fewer writes, and 22 to 63 s on the other cluster. The longest ended with a timeout, which the server only logs.

One option is not to fence while a Standby server warms up. It is not built. A rollback loses nothing, and the wait would add up to a minute to the catch-up.
The warm-up is also only the probable cause: run 2 fenced 12 to 15 s into that of both servers, and paused for 390 ms.

## The audit of clocks, disks and last resorts

The auditor wrote none of the audited code. It read each new rule for its weakest assumption, and aimed a scenario at the agreed clock,
forks and last resorts. `ChangeBarrier`, retired loads, member renewal and the wait for a torn batch were only read.

| finding | how it showed | fix |
| --- | --- | --- |
| One clock source could still expire rows. A jump that steps the wall clock and the monotonic clock alike looked like a pause, and no simulated fault did that. | `ClockSourceScenarioTest`, 9 of 9 runs at +45 days: versions 45 days ahead, and with one server down, 5 of 24 acknowledged rows unreadable. | The agreed time stops 5 s after its last update, and the server takes it again as at a start. |
| A link skipped rows and reported no backlog. Its source was recovered while the target was unreachable, passed the cursors, and restarted. | `RecoveryScenarioTest#linkDetects*`, 3 of 3 seeds: about 100 of 300 keys kept an old value. | After a loss report, no partition sends a table until its cursors have been compared with the cuts. The binding stores the result. A cut below the real loss can now stall a link that has lost nothing. |

These passed without a change: a fork that is found after `offline`, a rolled-back switchover, a recovery, a partial resolution or the log's
budget; a switchover over an undetected fork; a replay of a key that both streams have written; a link whose target is promoted from Offline.
The recovery scenario first failed because it erased the disks right after a write. The survivor had that write without its commit index, and discarded it
[by design](last-resorts.md#the-seeds-uncommitted-entries). It now waits 2 s.

### Changed tests

| change | result |
| --- | --- |
| No wait for the inbound link after a last resort | Too weak: a link does send released rows again. The original check failed 3 of 150 seeds, because a backfill omits overwritten versions. Such runs now require each key's last version, and the three pass. A second reader confirmed that, but found that no check of these runs compared the rows' values, and added it. |
| Fewer checks after `hasRevivedEntry` or `hasLostReleasedRows` | Weaker, but only in runs with a last resort, which did not exist before. |
| `RoleTransitionCheck`, `LossCheck` and `hasFailoverSince` accept a loss without a failover | Needed by the design. A random run without accidents still fails on one. A run with any accident does not, even if that accident should lose nothing. |
| `checkReplayedRows`, `replayLoss` | The old rule forbade replacing an earlier row of the same load. The exemptions need a bulk row of the same key and version. |
| `versionInTheFuture*`, the inbound delay, `TimeCheck` | As strict: the limit is 5 s instead of 10 minutes, and the allowances are bounded by what was injected. |
| `wasDurable`, `DurableLogs`, `VoteCheck`, `DiskFaults`, the corruption tests | They follow the design. The case of corrupt rows is now in `DamageProcessTest`. |
| `SimulatedRowStore.getRows` | It hides no wrong read. It stands for `verify`, so the seeds do not show that unread damage is found without one. |
| `RestoredDiskCheck`, the `ROLLBACK` accident | They leave out the documented case of a restore without a reachable witness. Only `ForkScenarioTest` covers it. |
| The writer's site in `StatusScenarioTest`; `writable` with a full disk; the keepalive in `TlsTest` | The old expectations were wrong: a client in an isolated site cannot write, and a full disk refuses writes. The bytes are still compared exactly. |

### Runs

Real processes had default settings and TLS, with 6,000 rows/s offered, at a load average of 70 to 280 on 32 cores. Both runs passed on their first
attempt. They inject no wrong clock, fork or last resort.

| run | fixes | writes | reads | result |
| --- | --- | --- | --- | --- |
| random faults for 9 min 9 s, seed 140913, 9 rounds | without | 827,164 | 51,436 | 2 failovers; all 3,368 lost receipts were exported |
| random faults for 4 min 35 s, seed 140914, 8 rounds | with | 1,164,626 | 80,897 | 2 failovers; all 3,009 lost receipts were exported |
| 150 seeds of `MAJORITY_LOSS` from 14,000,000 | with | 227,513 | 228,450 | only the three failures above |
| 150 seeds of `CLOCK` from 14,002,000 | with | 163,850 | 198,018 | no failure |
| 200 seeds of all accidents from 14,001,000 | with | 284,053 | 312,072 | A rejoin's snapshot stalled in seed 14001087. It passes on a later commit, which sends snapshot probes. |

## Narrowed exemptions of the simulator

A second review found three checks that had been relaxed too far for forks and last resorts.

| exemption | was | is |
| --- | --- | --- |
| A report covers a surviving row | Most checks of all partitions were off, and any result of a replay passed. | Only that partition's keys are omitted, and the report's totals are not compared. |
| A last resort has forgotten a row | An empty export passed. | It needs every row that the new Active never applied, except in a recovered partition of the old one. |
| A damaged last batch | The disk's whole log counted toward majorities. | Only that batch does. |

150 seeds each of `MAJORITY_LOSS`, `ROLLBACK` and `BIT_FLIP` from 15,000,000 passed. Of 900 with all accidents from 15,001,000, three failed:

| seed | cause | change |
| --- | --- | --- |
| 15001267 | A replay had [skipped a load's chunk](replay-order.md#a-resumed-load-that-stops). | `StreamCheck` accepts that if it has seen the skip, and the replayed or a later row. |
| 15001896 | A fork lost inbound rows that both clusters had confirmed, and the link's backfill omitted overwritten versions. | Such a run gets the checks of a backfill after a last resort. |
| 15001630 | A product fault. The new Active lost a group before its failover's report. The seed ignored the old Active's copy, which the plan had named, and an empty export counted as complete. | The seed fetches the copy first, and the export is reported as incomplete. See `SecondLossScenarioTest#recoveryDuring*`. |

## The audit of the latency work

The auditor wrote none of the audited code. It read the changes since `484c6f4` for lost, repeated or wrong answers, a second writer and bypassed permissions.

One fault was found. A load's [skip](replay-order.md#a-resumed-load-that-stops) may pass several chunks, but admission bounded only its previous sequence.
`AdmissionTest#skipBeyond*` showed that a skip past the last possible chunk was admitted. With a content hash and a sequence of 2^31 or more, applying it
would throw on every replica, after each restart too. No client of this project sends one. Admission now bounds the sequence.

| suspicion | why it does not hold |
| --- | --- |
| An early commit is missing from a read on the role store's leader | No code uses ZooKeeper's `sync`, which would now miss it. Each read that must be current follows a transaction, and so does each new session's first read. |
| An early commit is lost in an election or a resynchronization | Every quorum has one of the two logs, a follower stops committing before it votes, and the leader synchronizes no follower before it has applied what it announced. |
| A takeover ends a leadership that a read relies on | Strong reads use ReadIndex, and no leader lease. |
| A held read misses a write of the new epoch | Its ReadIndex follows its arrival, and it is answered only after the activation. |
| A relay lends its permissions, or hides a schema change | It requires the permission of the inner request, and refuses rows whose catalog it lacks. |
| A hedge is applied after its write was refused | It counts as in flight, so the failure is `OUTCOME_UNKNOWN`, and the producer id is kept. |
| A client starts between a time repair's append and its apply | The leader appends nothing until then. |

The auditor's trial of the lease of 3.4 s was too weak. With one writer on one machine, no write waited over 89 ms in 8 cuts of the Standby's site or link,
with the role store's leader there. Under load on separate machines [that lease ended](leases-and-failover.md#a-shorter-lease-lost), so it is 5 s again.

Two limits were found by reading only. `salvage` can return a row that a rewind had removed, if the damage prevented the flush of that removal.
A skip needs no open load, and two with hashes can make a cursor take 10 MB.

### Changed tests

| change | result |
| --- | --- |
| `SlowServerScenarioTest#equallySlow*` allowed any move for 25 s, with other duty cycles | Weakened without need. The original passes, and is restored. |
| `LossCheck` accepted any committed row from a row store | Too weak. Such a row must now be above the cut, and a complete export must have replaced it. Random runs still do not require these rows. |
| `FenceScenarioTest#leaderWithoutTheNewRoleRecord*` blocks the server instead of pausing it, and waits 400 ms | As strict: the assertions are the same, and `drop-log-fence` fails 3 of 3 seeds. |
| `StreamCheck` accepts a skipped load row without a position | Follows the design. The row must have been committed once, and be covered by a replayed or later row. |
| `Simulation` has fewer checks after a fork's backfill | Weaker for the whole run, but only if a fork has lost rows that both clusters had. That still fails after a plain failover. |
| `LossCheck` accepts an incomplete export after a recovery of the new Active | Acceptable: it still requires the rows. |
| `LoadOrderWorkload` accepts `undecided` | Narrow: only for a row from the row store, against another row of its version. |
| `ThrottleScenarioTest`, `BulkThrottleTest`, `RecordCompressionTest`, `LossRetirementScenarioTest` | They follow the minimum share, the new threshold and the placeholder report. |
| `MemoryBoundsTest`, `SwitchoverScenarioTest` (the relays are cut too), `PauseScenarioTest`, the narrowed exemptions | As strict or stricter. |
| `SimulatedConnection` counts a resumed peer's keepalives; new faults in `RandomizedRaftTest` and `CatalogAccidents` | No check is relaxed. |

### Runs

Real processes had default settings and TLS, with 6,000 rows/s offered, on 32 shared cores. Both runs passed on their first attempt.
The second followed a change to hedged requests.

| run | commit | writes | reads | result |
| --- | --- | --- | --- | --- |
| 150 and 900 seeds of all accidents from 16,000,000 and 16,001,000 | `ccd08d7` | 1,602,070 | 1,772,979 | no failure |
| 900 seeds from 16,005,000 | `857062f` | 1,413,747 | 1,574,934 | 16005832 failed |
| 800 seeds from 16,010,000 | `9a66a42` | 1,160,878 | 1,301,043 | 16010001 failed |
| 400 seeds each from 16,011,000 and 16,012,000 | `084cd4f` | 1,193,069 | 1,339,044 | no failure |
| random faults for 4 min 3 s, seed 160109, 9 rounds | `084cd4f` | 1,176,675 | 104,317 | 2 failovers; all 6,636 lost receipts were exported |
| 600 seeds from 16,013,000 | `c9cf518` | 894,243 | 996,972 | no failure |
| random faults for 4 min 14 s, seed 160110, 13 rounds | `c9cf518` | 1,248,267 | 114,237 | 4 failovers; all 6,083 lost receipts were exported |

Both failures were wrong checks. Each seed passes the corrected check on its own commit. The auditor wrote both corrections.

| seed | cause | correction |
| --- | --- | --- |
| 16005832 | The auditor's new check forbade stored rows in a complete export. A first attempt had exported some, and a later one had replaced them from a log. | It requires that replacement. |
| 16010001 | A recovery lost inbound rows only in exempt partitions. Their exemption hid the loss, so the check refused the link's backfill of the remaining partition. Every key had its last version. | The loss is evaluated before the exemption. |

## The reproduction scripts after the new row store

The 96 scripts that independent testers (models) had written for earlier bugs ran unchanged against a release of `3f07856`, once each, on four saturated cores. None showed its bug.

| scripts | result |
| --- | --- |
| 84 | Passed. Three of those wait for RocksDB's `*.sst` files or slow their reads, so copies with `*.run` were run too, and passed. |
| `malformed-read-halts-server`, `repeated-subscribe-exhausts-memory`, `load-skip-unchecked` | Passed, but prove nothing unchanged: they send version 1 of the preface, which a server refuses. Copies in the current formats passed on a build near `88a8280`, and each got the refusal that its fix has added, or its subscription. |
| `salvage-prefers-lost-tail`, `salvage-loses-acknowledged-writes`, `salvage-overrides-link-rows`, `switchover-to-damaged-standby` | The set-up looks for `*.sst`. Copies with `*.run` passed. |
| `manifest-fsync-damages-rows` | It fails the second fsync of `MANIFEST`. A copy that fails the next one of `manifest` passed. |
| `automatic-failover-after-failed-start` | It waits for the log text "a failover could lose", which has been reworded. A copy with "could lose" passed. |
| `member-synchronization-faults`, `ready-while-behind`, `client-never-recovers-after-outage` | The set-up failed on the starved cores: another member led, leaders kept changing, and the rate was not reached. They passed in a second run. |

Twelve of the scripts about disks and the role store ran again on `56145a1`, as those copies, and passed. `lost-write-reported-not-lost` needed a second run, alone: its set-up allows 20 s for a start and a recovery, and took 31.5 s beside two others, and 18.2 s alone.

The seven outage scripts passed once each on a build near `4f47a36`, or for the seventh near `6defe90`. In the four that restart crashed servers of the Active, every partition took writes 3.7 to 6.9 s after their start. Those were killed processes with small heaps on one machine, not a power loss.

Of 96 variants of a CSV and a JSON Lines file, none was misread. A spreadsheet's row of totals loads as a row with the key `Total`.

## Second readings

A developer (a model) who had written none of these read them.

| change | finding |
| --- | --- |
| `ResumeCheck` | Its conditions hold. Distrusting every stop beside a `ResumeState` was [a regression](restart-without-role-store.md#a-stop-of-all-servers-during-the-outage), which is fixed. |
| `restore --revert-load`, `30aa714` | The order of reverts is right while the history lists them. It did not notice a history that had dropped a revert, or a load's rows that a replay had restored under another producer. |
| `957f03a`, `8f63481`, `650f33a` | No check is weaker. The first restores the earlier queries, the second names who refuses, and the third only waits for a request that it had started. |

## The reproduction scripts at the round's end

All 96 scripts passed, and none showed its bug. They ran with the adaptations listed above, and the three that send frames used the current formats, and got their refusal or their subscription.

| release | scripts |
| --- | --- |
| `da08f1f` | 85 passed. Eleven failed in their set-up: three lacked the previous release, another member led in `member-synchronization-faults`, and the other seven ran while another test suite used the same ports and the disk had been full. |
| `42c3eb2` | Ten of those passed, with `4a102f6` as the previous release. Another member led again. |
| `39dbd75` | The 34 about disks, restores, recoveries and clocks passed, `member-synchronization-faults` too. So did the seven outage scripts, unchanged. |

None ran after the fix of [the missing era](report-precedes-new-era.md#a-leader-that-ends-before-its-era).
