# A cluster that had grown to three servers kept one or two replicas

**Found by** an independent tester (a model) of replication inside a cluster.

**How it showed.** After `init` with one server and two `node add`, each partition had one voter, and `status` no problem. One
lost disk took the Active's only copy of 2 of 8 partitions.

**Cause.** `init` fixed the length of each partition's placement, and the planner only moved replicas. The grantors had the same
mistake: a grown Standby kept one, and no failover could start without that server.

**Fix.** The replica count is derived from the topology on every round: three, or the number of servers that are not draining.
The planner adds what is missing, and the balancer does the same for the grantors. No stored field is involved, so a cluster that
has already grown is completed after the upgrade.

Growth alone would have broken the replacement of a server in a small cluster: after `node add`, `node remove` would have been
refused for want of servers. A drain may therefore lower the count again, but not below that with which the cluster began. A dead
server never lowers it.

The planner also chose its target before it checked that target's limit of two moves, so one stalled target blocked every
rebuild. It now chooses among the targets that have capacity.

**Cost.** A grown cluster needs up to three times the disk space that it had, as a new cluster of its size does. A cluster of two
servers needs both for every partition.

**Tests.** `MembershipScenarioTest#clustersThatGrowToThreeServers*` and `#serverOfASmallClusterIsReplaced*`;
`MovePlannerTest#singleReplicasThatAreSpread*` and `#stalledTarget*`.
