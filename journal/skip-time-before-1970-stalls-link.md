# A `--skip-before` earlier than 1970 stalled a link

**Found by:** An independent tester (a model) of inbound links.

**How it showed:** The link's tables stalled with "an earlier --skip-before has skipped the rows", although none had.

**Cause:** A binding without an earlier skip time has 0, which is later than a negative time.

**Fix:** A negative time compares as 0. Neither skips a row. It costs nothing.

**Test:** `RecoveredTargetScenarioTest#skipTimeBefore1970*`.
