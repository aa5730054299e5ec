# A draining leader admitted no replica while a link was paused

**Found by:** an independent tester (a model) of the node commands. The wait for a replica with the log had introduced it.

**How it showed:** A server on an empty disk never rejoined, and a dead one was never rebuilt.

**Cause:** The leader stays outside the placement while only it has the log of a link. A new replica asks only the placement to join.

**Fix:** A placed follower forwards the request to such a leader.

**Cost:** None.

**Test:** `LinkLogScenarioTest.lastReplicaWithTheLog*`.
