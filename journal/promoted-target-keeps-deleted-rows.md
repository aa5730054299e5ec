# A backfill after a last resort kept deleted rows, and reported no backlog

**Found by:** An independent tester (a model) of the clients and connectors, on real processes. A developer had
[seen it by reading](last-resort-forces-backfill.md), and wrongly taken it for a part of the accepted loss.

**How it showed:** The target's Standby was Offline for longer than the source's grace period, and was then promoted. The link backfilled, and showed
`pendingPositions` 0. Twenty deleted rows stayed readable.

**Cause:** The source had collected the tombstones once the Active had them. A backfill assumed that cursors never go back that far.

**Fix:** The target reports the version of a cursor's last batch. If the source has collected tombstones above it, no backfill begins. The binding is marked as
after a rollback, with its own error, and has the same remedies. A new link with `--accept-stale-rows` stores its time, so earlier collections do not stall it.

**Rejected:**
- Keeping tombstones while the Standby is Offline has no bound, and does not cover other old copies.
- The position of the latest horizon does not suffice: a paused link is before that too. [Versions alone did not either](old-rows-stall-backfill.md).

**Limits,** by reading: A cursor in a backfill, in the 10 s after it, or in a target of an earlier release has no usable version. It is compared by its position, which
decides only while the source has collected up to its latest horizon, and not before the backfill's first page. A cursor that has expired counts as an empty table,
[unless stale rows were accepted](new-generation-hides-lost-deletes.md). [A delete with an old version](old-delete-escapes-lost-delete-check.md) goes undetected.

**Cost:** Two optional fields in the links' document. The table may stall although the lost tombstones had no row in the target.

**Test:** `RecoveredTargetScenarioTest#linkStallsIf*`, and `#collectedTombstoneThatTheTargetHas*` against a false stall.
