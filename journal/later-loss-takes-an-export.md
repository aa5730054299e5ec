# A later loss made an earlier export unusable

**Found by** an independent tester (a model) of the operator's tools, three times on real processes.

**Symptom.** After a failover and then `recover --promote`, the new report counted the first report's export as rows of a dropped table. The replay of the first report failed with "has only 0 of lostRowCount=147 rows". After a rewind or a recovery that export is the only copy of its rows, so they could not be replayed, although a disk had them.

**Cause.** An export is a hidden table of the Active, and so can be in a later lost tail. Both exporters wrapped its rows like those of any other table.

**Fix.** `EarlierExports` writes such rows back to their own table, with their own keys and versions. The new report neither has nor counts them, and becomes final only once they are saved. The markers of stored chunks are omitted: a marker implies that all rows of its load are exported, and here it could arrive first. Those loads send their chunks again.

**Cost.** One more producer per earlier export in a tail. An export that is already wrapped stays so. Until the old cluster has returned, the earlier replay fails as before.

**Rejected.** Skipping the rows corrects the count, but deletes their last copy.

**Tests.** All of `LostExportScenarioTest` fails without the fix. `LossCheck` and `IntactDiskCheck` had required the wrapped rows. They now require each of those rows in its own table, and `LossCheck` refuses a wrapped one.
