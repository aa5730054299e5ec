# A dead server was never rebuilt once a drain had shrunk its partitions

**Found by:** an independent tester (a model) of the node commands.

**How it showed:** In a cluster that had grown from two servers to three, one died and another was drained. `node remove` of the dead one
never ended.

**Cause:** The drained voter could not leave without the dead one, so the partition counted as moving for good, and the planner skips moving
partitions.

**Fix:** A partition that only waits for a voter to leave still gets its dead replicas replaced, and its missing ones added.

**Cost:** None.

**Test:** `MovePlannerTest.deadServerIsReplacedWhileItKeepsASurplusVoterFromLeaving`.
