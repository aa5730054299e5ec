# After a recovery under fast clocks, no skip time resumed a link

**Found by:** An independent tester (a model) of [the guard for links](link-revives-rows-after-salvage.md), on real processes.

**How it showed:** `recover --allow-empty` ran while all clocks were 30 days ahead. After `repair-time`, a link stalled at every current row, with any `--skip-before`.

**Cause:** The repair did not lower the time of the recovery. So the lost horizon was 23 days ahead, and every option seemed to be from before the recovery.

**Fix:** Both times are at most that of the last repair, also for the hold on the partition's horizons. An option that was passed at a time which is still
in the future does not count, since it may be from before the recovery.

**Rejected:** Lowering the stored time, and subtracting the grace period from it. Under the fast clock, the lost stream may have collected the tombstones of the last
grace period too. Whether a load was open at the recovery is still decided by the stored time, because the load's record is not repaired either.

**Remaining,** by reading: An option from before the recovery, passed under the fast clock, counts once the source's time reaches it. That needs a link that stays stalled or
paused for as long as the clock was ahead, or a source whose clock is not corrected. A second repair before the wrong time has come raises both times, so the option must be passed again.

**Cost:** None. No format changes.

**Test:** `LinkRecoveryScenarioTest#recoveryUnderFastClocks*`.
