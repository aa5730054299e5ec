# A hung disk on the role store's leader was invisible

**Found by** an independent tester (a model) of operations.

**How it showed.** The leader's fsync blocked. `status` said `failover: ready` without end, but no failover could follow the loss of the Active's site.

**Cause.** The two followers commit without the leader's disk, and nothing watched a member's own disk.

**Fix.** `MemberFailureGuard` halts a member whose write or fsync has lasted 20 s, and `status` then reports it as unreachable. The time is counted in 20 ticks, because a
plain deadline would also halt a process that was only paused. A shorter timeout would halt all members on a shared disk that stalls.

That left `status` at `ready` for 23 s. So a member also reports an operation that has lasted 3 s, and then counts as unreachable.

**Cost.** Each server reads each member's usage every second, instead of every 10 s. The read needs no transaction.

**Tests.** `VerifiedSnapshotLogTest#hungOperationEndsTheMember` and `ZooKeeperRoleStoreTest#leaderWithAHungDisk*`.
