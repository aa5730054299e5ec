# Slow lookups of a dead site blocked the failover

**Found by** an independent tester (a model), with host names whose lookups failed after 10 s.

**How it showed.** `failover` and `put` called the healthy site silent, and a restarted server did not come up.

**Cause.** All of a process's lookups shared two threads and one queue. By reading, a role store member was worse: ZooKeeper resolves every member's
name for each vote that it receives, and a peer's name on the one thread that sends votes. The member also resolved them all at its start.

**Fix.** `Dialer` runs one lookup per address at a time, each on its own thread, and all dials of that address share it. A member resolves a peer only to dial it,
on that peer's own thread. A larger pool would only have needed more dead servers.

**Cost.** Up to one thread for each address of a dead site.

**Test.** `HungLookupTest`, whose name service never answers for one domain. Both cases failed before the fix.
