# Old rows in a link's last batch stalled its backfill

**Found by:** An independent tester (a model) of [the check for lost deletes](promoted-target-keeps-deleted-rows.md), by reading. The simulator confirmed it.

**How it showed:** A link delivered rows of a load with an old `--as-of`, and was paused until it needed a backfill. It stalled with "the target has lost deletes", although
the target had lost nothing.

**Cause:** The version of a cursor's last batch stood for its progress. That of old rows is below tombstones which the cursor has passed.

**Fix:** A table's state keeps the position of the horizon up to which tombstones are collected. A cursor at or after it has all of them, whatever its version.

**What failed:** The first test had one target partition, and passed without the fix: the batch also had the delete, whose version hid the old ones.

**Remaining:** In a state that an earlier release has saved, the position is unknown until the table's next collection, and the false stall is possible until then.
`--accept-stale-rows` ends it, and loses nothing.

**Cost:** 8 bytes per table in a partition's state.

**Test:** `RecoveredTargetScenarioTest#oldRowsInTheLastBatch*`.
