# A role store restored from files was older than the streams

**Found by:** an independent tester (a model) of the recovery commands.

**How it showed:** All servers died 150 ms after a switchover. After the restore, the pair was not writable, and a rollback used the new
epoch again, which halted servers.

**Cause:** Each server copied the role store to its disk up to 2 s late, so a stream could have a role record that no file had.

**Fix:** A server copies a new role record at once, and appends a fence or an activation only after that.

**Cost:** Two file writes with their fsyncs in a switchover's pause.

**Test:** `RoleStoreRestoreScenarioTest.streamsChangeTheirRoleOnlyOnceTheRoleRecordIsOnDisk`.

**What remains:** A failed copy does not hold up a role change, so that a full disk cannot prevent a failover. The restore also needs the
file of a server that has led a partition.
