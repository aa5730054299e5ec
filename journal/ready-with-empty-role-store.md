# With an emptied role store, role changes were `ready`

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** `status` said that a switchover and a failover could run. Both failed after 30 s.

**Cause:** `ROLE_STORE_CONFLICT` blocked no action, and the verdicts asked only for a session with the store.

**Fix:** The problem blocks a switchover. In the Standby it puts a failover at risk. It does not refuse one, since a conflict of one server, or of the catalog alone, lets a failover succeed.

**Cost:** A conflict of any document blocks a switchover.

**Test:** `RoleStoreConflictScenarioTest.storeWithoutARoleRecordIsReadyForNoRoleChange`.
