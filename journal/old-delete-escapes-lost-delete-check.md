# A lost delete with an old version did not stall a link

**Found by:** An independent tester (a model) of [the check for lost deletes](promoted-target-keeps-deleted-rows.md), by reading. The simulator confirmed it; it was not run on real processes.

**How it showed:** While the target's Standby was Offline, a delete reached the source with a version from before that, as from a salvage file or another link.
The source collected its tombstone, and released its log. After a last resort promoted the Standby, the link backfilled and reported no error, and the row was readable.

**Cause:** A cursor before the position of the collected horizon counted as complete if its last batch had a version at or above that horizon. That assumes that rows enter the
stream in the order of their versions.

**Fix:** Each table's state has a `VersionIndex`, which bounds the positions of the rows below a version. A cursor is compared with that position alone, so the
target no longer reports a version, and the special cases for cursors without one are gone.

**Rejected,** by reading:

| option | why not |
| --- | --- |
| The position of the horizon's record | The horizon of a table with deletes moves all the time, so nearly every backfill after a last resort would stall, although the source still has the lost tombstones. |
| The position of the last delete that arrived late | In a chain of links every delete is late, which gives the same result. |
| An index of deletes only | With a time to live from a column, an expired put hides older rows too, and is collected at the same horizon. |
| An exact index | It has an entry per batch of a grace period. |

**Cost:** Up to 257 bytes per table in a partition's state, and a few comparisons per batch. The index merges entries, so under steady writes a loss that reaches
within a third of the grace period of the horizon may stall the table needlessly. A state of an earlier release has no index, and counts all its rows as old.

**Tests:** `RecoveredTargetScenarioTest#linkStallsIfAPromotionHasLostADeleteWithAnOldVersion`, `#lossOfRowsAboveTheHorizon*` against a false stall, and `VersionIndexTest`.
