# `node add` made a server that had never run a grantor

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** After `node add` in a Standby of one server, and before the new server's start, no failover could run, and the Active lost its lease without the role store.

**Cause:** The balancer took a heartbeat age below 1 s as proof of a running server. That age starts at 0 when a server is added, and for every peer after the controller's restart.

**Fix:** A server is usable, for grantors and replicas, only with a recent heartbeat. The other users of the age only compare it with an upper limit, where a start at 0 is the safe side.

**Cost:** None.

**Test:** `GrantorRemovalScenarioTest.addedServerThatHasNotStartedBecomesNoGrantor`.
