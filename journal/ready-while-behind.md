# A restarted server was ready while it was far behind

**Found by** two independent testers (models), of operations and of replication inside a cluster.

**How it showed.** A server that had missed 126 to 250 MB answered 200 on `/v1/health/ready` and was `up` at once, while it still
waited for entries or snapshots. A rolling restart that trusted this stopped writes for over 70 s. The server also deleted its
set-aside files on that answer.

**Cause.** A replica compared its applied index with its own commit index, which Raft caps at the entries that it has received.

**Fix.** A follower keeps the commit index of every append, also of a rejected one. `LagTracker` measures in time how far the
applied and durable index trails it. A replica is caught up once it is within 250 ms, or has stayed within 3 s for 3 s, and no
longer when it is more than 3 s behind. After that only the second way counts, because a process that was paused first reads
appends with old commit indexes.

Set-aside files are deleted only if, besides, every partition of the cluster reports a leader with a quorum. A server whose
replica was moving away had nothing placed on it, and so counted as caught up, although its files could be that partition's only copy.

**Rejected.** A limit in entries says nothing about their size. A tighter `isReadable` would also have stopped stale reads, and
one lagging replica would have kept its server from every leadership. Both keep the old condition.

**Cost.** `ready` comes about 100 ms later after a start, and 3 s later after an outage of the partition. A server whose disk
hangs is no longer ready. Each server collects one more status after its start.

**Tests.** `ReadinessScenarioTest`, `LagTrackerTest`.
