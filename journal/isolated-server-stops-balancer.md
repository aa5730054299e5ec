# One isolated server rewrote the role record for ever

**Found by** an independent tester (a model) of Raft and membership.

**How it showed.** A server that reached only the role store put itself into the grantor list twice a second, and the real controller took it out. No replica was rebuilt.

**Cause.** Both ran the balancer, each on its own heartbeats, and moves are planned only while the grantors need no change.

**Fix.** The balancer needs the [mandate](isolated-server-aborts-switchover.md).

**Cost.** While the running servers' votes are split without a majority, no replica moves.

**Test.** `IsolatedServerScenarioTest.replicasAreRebuiltAndTheGrantorsSettle`.
