# A link stalls at the target's horizon after `repair-time` (open)

**Found by:** an independent tester (a model) of loads and the replay.

**How it showed:** The link was `stalled` with "below horizon" until the tester gave up after 40 s.

**Cause:** [The backfill after a repair](link-sends-unrepaired-versions.md) sends the whole table, also old rows that the target has. That
fix stays, because the bug before it destroyed writes.

**Fix:** Not tried. The backfill could omit the rows at or below the target's cursors.

**Test:** None yet.
