# An export from the row store omitted the rows of a lost time repair

**Found by:** An independent tester (a model) of the links and the time repair, on real processes.

**How it showed:** A lost tail had a `repair-time`, and had left the log. The report had none of the writes before the repair.

**Cause:** A repaired row has no position, and the scan selected by position.

**Fix:** It also exports the rows without a position that have the lost repair's version.

**Cost:** Repaired rows from before the cut are exported and counted too. A replay finds them `recovered`, `superseded` or `undecided`.

**Remaining:** If the tail has two repairs, the rows of the first are still omitted.

**Test:** `ReplayScenarioTest#rowsOfALostTimeRepairAreExported*`. `#rowsOfTwoLostTimeRepairs*` is expected to fail.
