# `recover` gave up an Offline cluster's copy after 2 s of silence

**Found by** an independent tester (a model) of the recovery commands, on real processes.

**How it showed.** The Active had lost its disks, and the plan named the Offline cluster as the source. That cluster was paused for 15 s. The recovery ended with
empty partitions and a cut of 0, below the safe position that the operator had accepted. In one variant, 243 of 1,000 rows were lost for good.

**The cause.** The planner accepts an Offline source, but `StreamWitness` waited for the planned position only if the other cluster was the Standby.

**The fix.** It waits for that position whatever the other cluster's role. Only a failover or `recover fork --accept-data-loss` gives it up.

**What it costs.** If the source dies during the recovery, the partition needs that second command, which `status` names. `offline` no longer ends the wait.

**Test.** `RecoverySourceScenarioTest#recoveryWaitsForTheOffline*`.
