# A learner on a slower disk was never promoted

**Found by** an independent tester (a model) of replication inside a cluster.

**How it showed.** With steady writes, and an fsync of 80 ms on the new replica's server, `node drain` ended only after the
writes had stopped.

**Cause.** A learner had to have acknowledged everything that was committed at the last heartbeat, at most 100 ms ago. The leader
commits without it, so a constant lag above that never met the condition.

**Fix.** The leader also promotes a learner that has stayed within 3 s of its commits for 3 s, by the `LagTracker` of
[readiness](ready-while-behind.md). The strict condition stays for `safe-to-stop`, leadership transfers and the release of tombstones.

**Cost.** If the quorum needs the new voter at once, commits wait for its lag.

**Test.** `MembershipScenarioTest#learnerWithAConstantLag*`.
