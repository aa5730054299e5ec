# A link stalled at the target's horizon after `repair-time`

**Found by:** An independent tester (a model) of loads and the replay.

**How it showed:** The link was `stalled` with "below horizon" until the tester gave up after 40 s.

**Cause:** [The backfill after a repair](link-sends-unrepaired-versions.md) sent the whole table, also old rows that the target had.

**Fix:** The link continues from the log. It looks up each row from before the repair in the row store, and sends it with the lower of the
two versions. It omits a row that a lower version has replaced, since the log has that one too. A row that has expired in the source gets at
most the repair's version.

**Rejected:** A backfill without the rows at or below the target's cursors. Its first page overwrites those cursors, so a new leader would
send everything. A repaired row also has no position, so delivered rows would be sent again with a later version, over direct writes to the
target. Lowering the log's versions to the repair's needs no look-up, but is wrong after two repairs, and for a backdated load that had lost
against a row from the future.

**What failed:** A tester broke the rules for [an expired update](repaired-link-omits-expired-row.md) and for
[two repairs](twice-repaired-link-reverses-updates.md).

**Cost:** One look-up for each row of the backlog from before the repair. A link beyond its log budget still backfills.

**Test:** `LinkTimeRepairScenarioTest#rowsBelowTheHorizonOfTheTargetDoNotStallARepairedLink`.
