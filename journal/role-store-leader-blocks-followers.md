# The role store had no quorum although all members ran

**Found by** an independent tester (a model) of the core, in 3 of 14 rounds of random link cuts and member restarts.

**How it showed.** One follower crashed while the other was reconnecting. Both then looked for a quorum every 4.3 s, and nothing committed until the leader was killed.
No switchover or failover could start.

**Cause.** For [early commit](early-commit.md), the leader synchronizes a follower only once all its proposals are committed. With both followers waiting for that, none could be.
ZooKeeper counts every open connection toward the leader's quorum, and the followers' attempts overlapped, so it never stepped down.

**Fix.** The leader counts only the followers to which it forwards proposals. Without a quorum of those it steps down within 500 ms, and the election commits the proposals.
Stepping down when the wait times out was the other option. It takes 4 s, and would also depose a leader that has a quorum and is only slow.

**Cost.** An election, if one follower leaves in the milliseconds before the other's synchronization begins.

**Test.** `MemberFaultTest#quorumReturnsWhenBothFollowersRejoin*`. Without the fix, nothing committed in 90 s.
