# A draining leader admitted no replica while a link was paused

**Found by:** an independent tester (a model) of the node commands. The wait for a replica with the log had introduced it.

**How it showed:** A server on an empty disk never rejoined, and a dead one was never rebuilt.

**Cause:** The leader stays outside the placement while only it has the log of a link. A new replica asks only the placement to join.

**Fix:** A replica that knows no leader also asks the other servers of its cluster, one at a time.

**What failed:** Forwarding by a placed follower. A seed had a recovered group whose only member was a draining server.

**Cost:** None.

**Test:** `LinkLogScenarioTest.lastReplicaWithTheLog*`.
