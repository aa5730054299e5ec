# Design review

A model that wrote none of the code read all main source of every module, as of `23564f4`. It followed one write and one
switchover through the code, and looked for files with several jobs, code written twice, dead code and what a library already
does. Two tools helped: a detector of identical and same-shape line runs, and a bytecode scan for methods without a caller.
Most twins had different text, and only reading found them.

## The two paths

**A write** reads in order, one class for each step: `FrameChannel`, `Inbox`, `Node`, `RunningNode`, `ReplicaSet`, `Replica`,
`WritePath`, `Admission`, `StreamTail`, `RaftNode`, `WriteAheadLog`, `AppliedLog`, `StreamSender`, and on the Standby
`StreamReceiver`, `StreamTail`, `RaftNode`, `WriteAheadLog`. The detours were in `Replica`, which mixed a leader's state with
every replica's, and in `WritePath`, which also kept the held writes. Both are split.

**A switchover** runs on several servers, and each step reacts to a role record, so no call chain leads from the command to
the first new write. That is the design: any step can resume after a crash. [The architecture](../docs/internals/architecture.md) now
names the class of each step.

## Faults

| finding | fix |
| --- | --- |
| A timed-out `baton inbound list` reported `OUTCOME_UNKNOWN`, as if it might have changed something. The router had a list of read-only requests, and `GetLinks` was not in it. | A read-only request implements `AdminRequest.Query`, where it is declared. `RouterTest#unansweredQueryFailsAsUnavailable` failed before the fix. |
| The files of a new certificate authority were synced, but not their directory. | `FileTrees.syncPath`. No test cuts the power there. |
| The row store's `CORRUPT` marker was not synced, so after a power loss the server failed on the same block again. | It is synced. |
| Every 50 ms, each held write ran through admission again. | `HeldWrites` retries on a tick only if a write has expired, the leadership is lost or the partition is open. |
| `ReadPath` decremented its count of pending reads at seven exits. None was missing, but no test would have noticed. | The response decrements it. `ClientScenarioTest#answeredReads*` fails without the decrement. |

## Files with several jobs

| file | what moved out |
| --- | --- |
| `RunningNode` | `LeaderPolicy`. The tick calls one method for each interval. |
| `Replica` | `Leadership` (drain, shipping, transfer), `PeerRaftHost`, `ReplicaHost` |
| `WritePath` | `HeldWrites` |
| `AppliedLog` | `LogTrimmer` (cache eviction, truncation, rewrite) |
| `Balancer` | `HotPartitionDetector` |
| `Router` | `RoutingRules`, `RoutingErrors` |
| `NettyRuntime` | `Dialer` |
| `RetentionScenarioTest` | `ExpiryScenarioTest`, `RetentionFixture` |

## Code written more than once

| what | now in |
| --- | --- |
| deleting a tree (3 copies) and syncing a directory (4); no library on the class path offers them | `FileTrees` |
| creating a `CONFLICT` error | `BatonException.conflict` |
| committing documents and then publishing them | `NodeContext.commitAndPublish` |
| finding free ports in tests | `PortRange.reserve` |
| keeping the newest version of each document, on servers and clients | `ViewTracker` |
| reading all pages of a table, for `export` and the benchmark's checker | `TableScan` |
| reading past role changes; describing a table | `RoleHistory`, `TableDescription` |
| converting timestamps; parsing a key | `Timestamps`, `ValueText.parseKey` |
| one mutation as a block, and one key as a range | `RowBlock.forMutation`, `RowCodec.decodeMutation`, `RowRange.forKey` |
| looking up a table, a server or a partition | `Catalog`, `Topology` |
| running a command in a test | `CommandResult.execute` |
| writing PEM | BouncyCastle's `PemWriter` |

Removed as dead: `RaftNode.setCompactionFloor`, `Router.addRouteListener`, one `RowJson.parseRow` and `LogSettings.directIo`.
Only tests set the compaction floor. `RandomizedRaftTest` now compacts past a lagging follower, as a server over its log
budget does, and the floor's case in `SnapshotTest` became `laggingFollowerLimitsTheAnnouncedCompactableIndex`.

About 25 private methods got a noun, and about 25 comments lost a metaphor. The log's `Catalog` is `LogCatalog`, since the
tables have a `Catalog` too. The row store's parameters say keyspace where they said partition.

## What the simulator runs

It runs the production `Node` with everything below it, the wire codec, `Router`, `ProducerPipeline`, `ClientCore`,
`LoadProducer`, `LoadService` and `LossScan`. It replaces only the ports: scheduler, transport, log store, row store, role
store and disk. `ArchitectureTest` keeps clocks, threads and I/O out of that code.

It does not run Netty, TLS, the permission checks, HTTP, the write-ahead log, RocksDB or ZooKeeper, and its `Operator` sends
the requests of a role change itself instead of through `TransitionRunner`. Those have their own tests and the process tests.
A simulated port can be kinder than the real one; [the audit](audit.md) has a fault that hid there.

## What stays

| what | why |
| --- | --- |
| The simulator's checks model logs and rows again. | A check that shared the product's code would share its faults. |
| `LoadCalls.readAllPartitions` and `CursorScan` both read a cursor of each partition. | They differ in deadline and result, and a common form would need a parameter for each difference. |
| The `with` methods of settings records repeat the constructor. | Java has no shorter form, and the compiler finds a missing component. |
| `LogSettings.minSyncInterval` has no configuration key. | A test needs it to form batches deterministically, and [its effect is measured](write-ahead-log.md). |
| `Utf8`, `LineReader` and `RequestTarget` do what a library also does. | Each documents its reason. |
| A few constructors, `Router.send` and `Membership.withLearner` have only tests and the simulator as callers. | Each is a few lines, and would otherwise be repeated in the tests. |
| `RouterPool` keeps a router whose seeds have changed. | Their number is bounded by the topology changes in one run of a server. |
| Chains such as `context.environment().rowStore()`. | They are long but unambiguous. Shortcuts on `NodeContext` would touch most of the core for little gain. |

## Second review: the codec pool, the cursors and paced flushes

Another model that wrote none of it read the changes from `0959549` to `3d59ded`. It found no fault that loses data or gives a
wrong answer.

| finding | fix |
| --- | --- |
| `FlushPacer` slept as long as the last task had taken. A pause of the process or the disk during a task was therefore repeated as a sleep, whatever the backlog became, and writes stopped once the buffers were full. `close` waited for it too. | The sleep ends after 1 s. `FlushPacerTest` advances the clock by an hour. |
| The row store deleted staging files before it had RocksDB's lock, so a refused second open could delete a file that the running store was about to ingest. In a server, the log's lock comes first and hid that. | They are deleted after the open. |
| The server tests' port probe still listened. | It uses `ListenAddresses.requireBindable`. The protocol module's probe stays, because those tests start no process. |
| The simulator's codec delay of at most 2 ms never outlasted a term or met a snapshot, see below. | `CodecScenarioTest` stalls the pool for seconds. |
| `LeaseExpiry` and `AutomaticFailover` had the same loop. | `ServerRecord.readDocuments` |

Each guard around the codec pool was removed in turn:

| removed | failures in 200 random seeds | `CodecScenarioTest` |
| --- | --- | --- |
| `seal` before a control record | 91 | not run |
| `seal` before a leadership transfer | 2 | not run |
| the term check of an encoded record | 0 | fails |
| the install count check of decoded entries | 0 | fails |

With the unchanged code, 400 seeds also passed when one delay in a hundred lasted up to 3 s. In one of them, an old Active that had
not learned of a failover refused a record of the new epoch, correctly, but logged that replication had stopped. That message stays.

What holds, and why:

- **No open record stays unsealed.** It waits only for a commit, `Replica.flush` checks it after each, and every tick requests a flush.
- **The cursors' encoding is unchanged.** 50,000 random batches with expiry give the same checksum at `0959549` and now;
  `CursorTableTest` keeps it.
- **`HashIndex` sees complete rows.** It acquires the row count before it reads the arena's volatile arrays, and it uses no recycled chunk.
- **Parallel flush tasks share no family,** since a family belongs to one shard. A failed task stops the workers before the
  metadata is written (`RowStoreRecoveryTest#failedShardOfAFlushCheckpointsNoState`).
- **Both paths still read in order.** A write gains two named callbacks, `StreamTail.onEncoded` and `AppliedLog.decodeAndApply`. The
  switchover is unchanged. The simulator replaces one more port, and `ThreadedCodecPool` has its own test.

| what stays | why |
| --- | --- |
| A read to apply is budgeted at 4 MiB, but small compressible rows take up to about 10 MiB once decoded (computed). All reads can now be in that state at once: a sixth of the heap. | The count is bounded, and fewer reads would change the measured write path. `docs/installation.md` states the size. |
| `ReceiptLog` can take 12 times the memory of the live receipts (computed): 48 bytes instead of 32, four times the entries, and an array that doubles. | It is bounded, and compacted every minute. Few receipts are live outside a backlog. |
| `PartitionState.applyRecord` counts positions as `StreamRecord.forEachBatch` does. | It is three lines in the hottest loop, and sharing them would put a lambda back into it. |
| The `with` methods of `NodeSettings`. | A builder would list the 11 components three times instead of four, and lose the compiler's check. |
