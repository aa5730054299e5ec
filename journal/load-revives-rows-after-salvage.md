# After a salvage, a load that ran again brought back deleted rows

**Found by:** An independent tester (a model) of the clients, on real processes.

**How it showed:** A client deleted a row of a complete load, and the grace period passed. After `salvage`, `recover --allow-empty` and the
load of the salvage file, the first load ran again with its id. It exited with 0, and the row was back.

**Cause:** The emptied partition has lost the load's cursor, the horizon and the tombstone, and takes rows of any age.
[The guard for links](link-revives-rows-after-salvage.md) is in their sender, so loads lacked it.

**Fix:** For loads, an emptied partition has the highest horizon that it can have lost: one grace period before the recovery. It refuses every chunk
below that, unless the load was open at the recovery and had held the horizon below its version since it opened.

**What failed:** The first fix checked only the opening chunk of a complete load. The simulator showed three ways past it:

- a new load with an old `--as-of`;
- a complete load to which the leader had given a cursor while it released those of other loads;
- any load after 128 further role changes or gaps, when the branch history had dropped the time of the recovery. The state now keeps that time.

**Rejected:** Exempting every open load. One that the true horizon had refused stays open.

**Cost:** The refusal is permanent, also for a table without deletes, but [not for a later one](emptied-partition-refuses-old-load.md). Such a load needs a later `--as-of`. An operator who knows that
older rows are valid can give them a `$version`, as in a salvage file. The state of an emptied partition has 8 more bytes.

**Test:** `OldLoadScenarioTest#*EmptiedPartition*`.
