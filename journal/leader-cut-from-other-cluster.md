# A leader that alone was cut from the other cluster kept its partitions

**Found by:** A developer (a model), in a simulation, while fixing the controller of such a server.

**How it showed:** With all connections between one server of the Active and the other cluster cut, a loss report never became final. The
server's partitions also stopped replicating, so a failover lost all their writes since the cut.

**Cause:** Nothing moved the leadership. The export and the stream both need the leader.

**Fix:** A server that has not heard the other cluster for 5 s, while a server of its own does, passes its leaderships on and accepts none.

**First attempt:** It left the leaders of an Offline cluster alone, since they may have the only copy of a lost tail, and the report then waited for such
a leader too. It now moves once it has the report. If its successor lacks the tail, it offers the tail and gets the leadership back.

**Cost:** A leadership transfer for each of the server's partitions, and another when the cut ends.

**Tests:** `lossReportBecomesFinalWhileALeader*` and `replicationContinuesWhileALeaderOfTheActiveIsCutFromTheStandby`
in `IsolatedServerScenarioTest`.
