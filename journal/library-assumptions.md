# Assumptions about libraries and the kernel

Each assumption was taken from the code and compared with the source named beside it. ZooKeeper 3.9.6 and RocksJava 11.8.1
were read in their source jars. The jar has no C++, so RocksDB's native part was traced with `strace`, and read in an older
`external_sst_file_ingestion_job.cc`. No source jar of `netty-handler` 4.2.21 was available, so its bytecode was read.
"Test only" means that no source was read. Curator is not a dependency: see [the role store client](role-store-client.md).

## ZooKeeper

| assumption | source | verdict |
| --- | --- | --- |
| A `multi` of only checks, and a refused `create`, go through the quorum. | `FollowerRequestProcessor` and `CommitProcessor` treat both as writes; `PrepRequestProcessor` evaluates the check on the leader. | holds |
| A `multi`'s callback has the code of the operation that failed. Any other code leaves the outcome unknown. | `ClientCnxn.EventThread` | holds |
| A lost reply is never resent. | `MemberSession` is discarded at its first error, and its requests end as `UNKNOWN`. | holds |
| Safety does not depend on session expiry. | There is no ephemeral node. The client gives a silent member up after 2/3 of the timeout, and a session that never connected never expires (`ClientCnxn.SendThread`). | holds |
| A persistent watch misses nothing. | It is used within one connection only, and each new session lists and reads again. | holds; test only |
| A member with an empty disk does not vote. | `FileTxnSnapLog.restore` returns -1; `FastLeaderElection` and `Leader.waitForEpochAck` ignore it. | holds |
| Every transaction fits into one request. | `NIOServerCnxn` and `NettyServerCnxn` close the connection above `jute.maxbuffer`, 1 MiB. | **fault**, see below |
| What a member has acknowledged survives a power loss. | `FileTxnLog` creates log files, and `AtomicFileOutputStream` renames snapshots and epoch files, without a sync of the directory. | **fault**, see below |
| The list of documents fits into one response. | Our client allows 64 MiB. No load's record is ever deleted, and a server reads all of them when it starts. | a limit of about 700,000 loads, computed; documented |
| The client verifies a member's host name with a supplied `SSLContext`. | `ClientX509Util.createNettyJdkSslContext`. Between members, `SSLContextAndOptions` does so only in FIPS mode, which is the default. | holds |
| A check needs READ on the node, so the ACL covers it. | `PrepRequestProcessor` | holds; `TlsTest` |

**Request size.** A loss report of 4,096 partitions has about 0.8 MB, and listed every open load. Abandoned loads stay open, so
enough of them made the transaction that ends a failover too large for ever, and each attempt closed the controller's session. A
list of links can exceed the limit too. A transaction that does not fit is now compressed, a report lists the latest 10,000 open loads,
and a transaction that still does not fit fails without being sent. Raising `jute.maxbuffer` would not cover a user's own
ensemble. Compressing every document would make them unreadable in `zkCli` and for the previous release.

**Directory entries.** A journaling file system usually commits the entry with the file's first `fdatasync`, which is why the
[power loss runs](power-loss.md) did not show it. POSIX does not promise that, and nothing follows the rename of an epoch file.
`SyncedSnapshotLog` now syncs the directory after a new log file, a snapshot and an epoch change. No loss was reproduced: the test checks only the
order of the calls.

## RocksDB

| assumption | source | verdict |
| --- | --- | --- |
| An ingestion is durable when it returns, so rows are durable before the state that follows them. | `strace`: `fdatasync` of the file, `link`, `fdatasync`, `fsync` of the directory, `fdatasync` of the manifest | holds |
| The staging path may still be a link to an ingested file after a crash. | `strace`: the `unlink` comes last | holds; the next open deletes it, and a staging file is created only if it does not exist |
| Ingestion removes the staging path, whose name is never used again. | `ExternalSstFileIngestionJob::Cleanup` deletes it whenever `move_files` is set, and only logs a failure. | holds; the next open deletes what is left |
| Several threads may ingest into different families at once. | An older `DBImpl::IngestExternalFile` prepares the file concurrently, and assigns sequence numbers alone in the write queue (`EnterUnbatched`). | holds |
| Several threads may create families. | `RocksDB.createColumnFamily` adds to `ownedColumnFamilyHandles` without a lock. | only with our lock: `RowFiles.getOrCreateFamily` is synchronized |
| An ingested file is invisible to earlier snapshots, and newer than every older file. | `IngestExternalFileOptions.setSnapshotConsistency`; the ingestion job assigns a sequence number whenever a snapshot exists, and one always does. | holds |
| The `max` merge operator keeps the bytewise greater value. | `RowStoreModelTest` | holds; test only |
| `close` closes the handles, and closing one twice is harmless. | `RocksDB.close`, `ColumnFamilyHandle` | holds |
| Closing a dropped family's handle frees it. | `RocksDB` keeps the Java object in `ownedColumnFamilyHandles`. | the native memory is freed; a few dozen bytes of heap stay per family |
| Iterators and snapshots are closed before the database. | `RowFiles.close` runs after all threads have ended. | holds |
| A stall never blocks the owner thread. | That thread makes no RocksDB call. | holds, but see the hung disk in [the audit](audit.md) |

## Netty

| assumption | source | verdict |
| --- | --- | --- |
| Turning `autoRead` off stops the reads, also under TLS. | `SslHandler.readIfNeeded` reads on only until a record is complete. `FrameChannel` overrides the decoder's own extra read. | holds |
| Netty bounds no write queue; the watermarks only report. | The transport has its own limit, and a test of it. | holds; test only |
| A codec thread may hand over a result after the owner thread has ended. | `SingleThreadEventExecutor` rejects it, and `Loop.executeUnlessShutDown` discards the rejection. | holds |
| Direct memory is bounded. | The limits were per connection only. | fixed separately: [memory bounds](memory-bounds.md) |
| `endpointIdentificationAlgorithm` works through a wrapping trust manager, with BoringSSL too. | `TlsTest#clientVerifiesTheServersNameAndPair` | holds; test only |

## zstd-jni, the JDK and sockets

| assumption | source | verdict |
| --- | --- | --- |
| A zstd context serves one thread. | The lock in `AutoCloseBase` is shared, and only guards against `close`. | holds; `RecordCompression` has one per thread |
| A context is freed with its thread. | `AutoCloseBase` has no finalizer and no cleaner. | **no**: the contexts of the warm-up's three threads stay allocated, as do a server's after a restart inside its process. Both are rare, so it stays. |
| `invokeAll` returns after every task, and reports no failure. | `AbstractExecutorService`. It would wait for ever for a task that a closed pool discards. | holds; `Workers` records failures, and closes the flush thread before the pacer's pool |
| A bound socket that does not listen blocks no other bind. | Linux's `inet_hashtables.h`: only if all of the sockets have `SO_REUSEADDR`. | holds; the probe, `Sockets` and `LinkProxy` set it. ZooKeeper's listeners: test only |
| `-XDstringConcat=inline` changes no result. | `StringConcat.makeConcat` in the JDK's source. In JDK-8273914, the inline strategy is the one with the specified order of evaluation. | holds; the option is undocumented |
| The JIT and heap options need no unlocking. | `-XX:+PrintFlagsFinal` lists `UseTypeSpeculation`, both trap limits, `AlwaysPreTouch` and `UseTransparentHugePages` as product flags. | holds; `UseTypeSpeculation` belongs to C2 |

## Files

These were checked in our code. Only the last row has a kernel source behind it.

| assumption | how the code meets it | verdict |
| --- | --- | --- |
| A new or renamed file is durable only after a sync of its directory. | Segments, the corruption marker of the log, `identity.json` and `set-aside` all sync it. A lost marker of the row store is written again at the next failed read. | holds |
| After a failed `fsync`, pages may be readable but not durable. | The process ends. Recovery writes the last batch again instead of only syncing it, and seals an unfinished rotation again. | holds |
| A write may tear, and damage its whole block. | Frames start at 4 KiB boundaries, and a recovered segment is never appended to. | holds |
| A recycled segment still has valid old frames. | Each segment has a random salt, which every frame header and entry checksum covers. | holds |
| A buffered read sees an earlier direct write. | Linux invalidates the range before and after the write (`generic_file_direct_write`; xfstests generic/418). A stale page would fail its checksum. | holds |
