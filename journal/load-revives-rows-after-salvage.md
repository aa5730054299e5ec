# After a salvage, a load that ran again brought back deleted rows

**Found by:** An independent tester (a model) of the clients, on real processes.

**How it showed:** A client deleted a row of a complete load, and the grace period passed. After `salvage`, `recover --allow-empty` and the
load of the salvage file, the first load ran again with its id. It exited with 0, and the row was back.

**Cause:** The emptied partition has lost the load's cursor, the horizon and the tombstone, and takes rows of any age.
[The guard for links](link-revives-rows-after-salvage.md) is in their sender, so loads lacked it.

**Open.**

**Test:** `OldLoadScenarioTest#*InAnEmptiedPartition`.
