# `rejoin --discard` ended the wait for the Standby without a report

**Found by:** an independent tester (a model) of the operator's tools, by reading, and then a seed of the simulator.

**How it showed:** An Active on restored disks continued at used positions, and no report covered the erased writes.

**Cause:** Any progress report of the other cluster counted as its confirmation, also that of a cluster which had just been emptied.

**Fix:** If the first report is of a discarded, empty cluster, the partition publishes a possible loss, and continues in a new epoch.

**Cost:** That report also follows a plain crash of the whole Active, if the Standby is discarded before it has confirmed anything. The
checker accepts that cause.

**Test:** `RestoredMajorityScenarioTest.discardOfTheOnlyWitness*`.
