# A lost delete with an old version does not stall a link (open)

**Found by:** An independent tester (a model) of [the check for lost deletes](promoted-target-keeps-deleted-rows.md), by reading. The simulator confirmed it; it was not run on real processes.

**How it shows:** While the target's Standby is Offline, a delete reaches the source with a version from before that, as from a salvage file or another link.
The source collects its tombstone, and releases its log. After a last resort promotes the Standby, the link backfills and reports no error, and the row is readable.

**Cause:** A cursor before the position of the collected horizon counts as complete if its version is at or above that horizon. That assumes that deletes enter the
stream in the order of their versions.

**Rejected,** by reading: Deciding by the position alone. The horizon of a table with deletes moves all the time, so nearly every backfill after a last resort would stall, although the
source still has the lost tombstones.

**Not tried:** Keeping the position of the last collected delete in the table's state. That changes the saved state.

**Remedy:** Drop the table in the target, and create it again.

**Test:** `RecoveredTargetScenarioTest#linkStallsIfAPromotionHasLostADeleteWithAnOldVersion`, an expected failure.
