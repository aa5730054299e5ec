# A copy that did not fit never moved to another server

**Found by:** An independent tester (a model) of the operator's tools.

**How it showed:** `COPY_LACKS_SPACE` advised to add a server. The new server got none of the stalled replicas, so six partitions kept two,
and `node remove` did not end.

**Cause:** The planner knew nothing of disk space, and gave up a move only if its target was dead or draining.

**Fix:** The balancer remembers for five minutes on which servers a copy has not fitted. It prefers other targets, and gives them the
stalled moves.

**Cost:** A server with new space waits up to five minutes for a rebalance. A server in an unused zone is still preferred to one with space.

**Test:** `DiskSpaceScenarioTest#rebuildThatDoesNotFitMoves*`.
