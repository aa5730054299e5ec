# After a salvage, a load that ran again brought back deleted rows

**Found by:** An independent tester (a model) of the clients, on real processes.

**How it showed:** A client deleted a row of a complete load, and the grace period passed. After `salvage`, `recover --allow-empty` and the
load of the salvage file, the first load ran again with its id. It exited with 0, and the row was back.

**Cause:** The emptied partition has lost the load's cursor, the horizon and the tombstone, and takes rows of any age.
[The guard for links](link-revives-rows-after-salvage.md) is in their sender, so loads lacked it.

**Fix:** An emptied partition refuses to start a complete load whose version is more than one grace period before the recovery. The error
says when another id with `--as-of` is safe.

**Cost:** Such a load is refused even if its table had no deletes.

**Remaining:** A new load with an old `--as-of` is still accepted, and can undo such a delete. A refusal would leave no way to restore old rows,
since loads have no option like `--skip-before`; none was tried. By reading, a complete load also passes if the partition has given it a cursor
while releasing those of other loads.

**Test:** `OldLoadScenarioTest#*InAnEmptiedPartition`. Its `#newLoadWithAnOldVersion*` is expected to fail.
