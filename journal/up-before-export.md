# A server was up before its replaced replica had exported

**Found by** an independent tester (a model) of `recover` and its export, on real processes.

**How it showed.** The tester's script replays once the returning servers are `up`, as the runbook says, after their partition was rebuilt elsewhere. The fix was made from reading that script.

**The cause.** Readiness ignored replicas outside the placement.

**The fix.** A server is not ready while it has a replica that a recovery has replaced. It costs the time of the export.

**Test.** `RecoveryExportScenarioTest#serverOutsideThePlacement*`.
