# A waiting rejoin made the Active depend on the role store

**Found by** an independent tester (a model) of role changes.

**How it showed.** A `rejoin` of a stopped cluster was started and left waiting. When the role store then lost its quorum, every write failed for want of a lease, and `rejoin --abort` could not run.

**Cause.** The Active's leases needed the Offline cluster's grantors from the start of a rejoin, which may take hours. That is needed only before the cluster becomes the Standby, after which it can fail over.

**Fix.** A rejoin has a last step, `rejoinCompleting` in the role record, which begins once the target has caught up. Only that step switches the grantors, and the rejoin ends once the Active's grantors have confirmed it.
If the target loses a leader for 3 s in that step, the controller undoes it. Undoing it at once was rejected on paper: a controller that is cut from the target and one that reaches it would take turns.

A promise in each grantor's memory would have needed no new field, but would not survive its restart.

**Cost.** One more transaction for each rejoin, and a new field, which is false in an earlier record. If the target and the role store are both lost within the last step, writes stop, as they would a moment later with a Standby.

**Tests.** `LeaseScenarioTest#writesContinueWithoutTheRoleStoreWhileARejoinWaits*`, which fails without the fix, and `#*InTheLastStepOfItsRejoin`. `LeaseTest#ownGrantorsSuffice*` now expects the switch at the last step, and `PromotionCheck` requires that step in every simulation.
`grantor_model.py` passes for any number of role changes, and finds a lease that outlives a failover without the switch or without the confirmation.
