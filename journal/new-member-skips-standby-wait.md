# A new server ended the wait for the Standby

**Found by:** the simulator, in seeds that restore all disks of the Active, once its clients were no longer blocked meanwhile.

**How it showed:** A write took the position of an acknowledged one that only the Standby had.

**Cause:** The wait is in the memory of each restarted replica. `node add` moved a replica to a server that had never crashed. It became the
leader, and continued the stream after 2 s.

**Fix:** A leader that awaits the Standby promotes no learner.

**Cost:** Moves and rebuilds of such a partition wait too.

**Test:** `RestoredMajorityScenarioTest.newServerDoesNotEndTheWait`.
