# `failover --automatic off` succeeded on an empty role store, and had no effect

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The command ran between the start of new members and `recover role-store`. The restore brought the old policy back, and a failover ran.

**Cause.** The policy's transaction depended on no other document, so it created version 1 in the empty store.

**Fix.** Every guarded change needs the role record, which a restore writes last.

**Cost.** One more read for each change. The policy cannot change until the store is restored; no failover can start before then either.

**Test.** `RoleStoreConflictScenarioTest.storeWithoutARoleRecordTakesNoPolicy`.
