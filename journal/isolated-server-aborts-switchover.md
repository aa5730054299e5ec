# One isolated server aborted every long switchover

**Found by** an independent tester (a model) of Raft and membership.

**How it showed.** East-3 reached only the role store. After 5 s of catch-up it ended the switchover with "no server of cluster=west is reachable".

**Cause.** A server that hears no lower one is a controller. A compare-and-set orders its decisions, but does not make its view true.

**Fix.** Each heartbeat names the sender's controller. A step that rests on silence needs `ControllerMandate`: the votes of most running servers of the cluster.
A server that is not heard counts as running until its record in the role store has been unchanged for 4 s. The other servers also skip a controller
that alone hears nothing from the other cluster, because it could never collect the reports for a loss report or a rejoin.

**Rejected.** A majority test in `isController` would disable `recover` and the rollback of a fence. "Hears a majority" is true on both sides of a cut
between two servers. A majority of all servers would stop rebuilds after the loss of most of them.

**Left open at first.** A server that was cut from the old cluster [kept its leaderships](leader-cut-from-other-cluster.md), and a loss report did not become final.

**Cost.** Five bytes in each heartbeat. If no server has the mandate, an unhealthy catch-up lasts until its timeout or `--abort`.

**Test.** `IsolatedServerScenarioTest`.
