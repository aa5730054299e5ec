# After `--accept-stale-rows`, a promoted target kept rows that were deleted later

**Found by:** An independent tester (a model) of [the check for lost deletes](promoted-target-keeps-deleted-rows.md), on real processes.

**How it showed:** A table was sent again while the target's Standby was Offline. Then the source deleted 20 rows, and collected their tombstones. After
the Standby's promotion, the link backfilled and showed `pendingPositions` 0, and those rows were readable.

**Cause:** A cursor at position 0 stood for an empty table. The promoted cluster had rows, but only the previous generation's cursors. The simulator showed the same
after the acceptance of a recreated source table, which has new cursors too.

**Fix:** Every acceptance that begins new cursors stores its time, as that of a new link did. For such a binding, position 0 is a loss once the source has collected
a tombstone from after that time. Without a loss it cannot have: a cursor at 0 holds the source's horizon.

**Rejected:** Reading the earlier cursors. They expire, and the binding does not keep the ids of earlier source tables.

**Cost:** No format changes. Such a table also stalls, needlessly, if its cursor is gone with its partition's rows, or has expired after a pause of 30 days, or if an
earlier release began the generation and has not sent its first batch. `--accept-stale-rows` ends that. The option now needs a server that has the agreed time.

**Remaining,** by reading: An earlier release stored no trace of accepting a recreated source table, so position 0 still counts as empty there. An acceptance under a fast
clock covers the deletes up to that clock's time.

**Test:** `RecoveredTargetScenarioTest#linkStallsIfAPromotionHasLostANewGeneration*` and `#*ARecreatedSourceTable*`; `#tombstoneThatWasCollectedBefore*` against a false stall.
