# After a restore from files, values appeared in other columns

**Found by:** an independent tester (a model) of the clients, once.

**How it showed:** Two columns were added and written, and all servers died within 2 s. After the restore, the operator added them again in
the other order, and their values were swapped.

**Cause:** Rows store values by column index, and the servers' copies of the catalog were up to 2 s old.

**Fix:** A leader holds a table's writes until its own copy has the table's current schema, and starts that copy at once. So a new table's
rows are not lost either.

**Cost:** The first writes after a change of their table wait for one file write.

**Test:** `RoleStoreRestoreScenarioTest.rowIsSavedOnlyOnceItsTableIsOnDisk`.

**What remains:** A failed copy holds up no write, and `--allow-missing` may leave out the only file that has the column.
