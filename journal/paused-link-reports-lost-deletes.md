# A link that was only paused stalled with "the target has lost deletes"

**Found by:** An independent tester (a model) of [the check for lost deletes](promoted-target-keeps-deleted-rows.md), on real processes. That check had caused it.

**How it showed:** A link lagged by more than the source's grace period, caught up, and was paused again within 10 s, until it needed a backfill. It stalled
for good, without any fault or loss.

**Cause:** The version of a cursor's last batch stood for its progress. In a target partition without the delete, the batch that caught up had only rows below the
horizon, although it passed the horizon's record. Only the next empty batch, 10 s later, would have raised the version.

**Fix:** That of [old rows in the last batch](old-rows-stall-backfill.md), with its cost and its limit: a cursor at or after the position of the collected horizon has
lost nothing. The tester's script passes with it.

**Test:** `RecoveredTargetScenarioTest#pauseRightAfterCatchingUp*`, which fails if that position is ignored.
