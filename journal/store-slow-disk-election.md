# One slow disk made every election of the role store fail

**Found by** an independent tester (a model) of role changes.

**How it showed.** With 500 ms per fsync on one of the two remaining members, 16 elections failed in 93 s, and no failover could run.

**Cause.** A follower's timeout of 1 s assumes pings. It already applied while the new leader stored its epoch with three fsyncs, and sent none.

**Fix.** A follower waits 4 s, as a leader does, until it is synchronized. Storing an epoch takes one fsync. The same failover completed 20 s after the outage, in one run on a busy machine.
A longer timeout throughout would have slowed every failover.

**Cost.** A leader that dies silently at the end of a synchronization is given up 3 s later.

**Test.** `MemberFaultTest#electionEndsAlthough*`, which fails with the earlier timeout.
