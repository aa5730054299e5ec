# An export from the row store omitted the rows of a lost time repair

**Found by:** An independent tester (a model) of the links and the time repair, on real processes.

**How it showed:** A lost tail had a `repair-time`, and had left the log. The report had none of the writes before the repair.

**Cause:** A repaired row has no position, and the scan selected by position.

**Fix:** It also exports the rows without a position that have the lost repair's version.

**Cost:** Repaired rows from before the cut are exported and counted too. A replay finds them `recovered`, `superseded` or `undecided`.

**Two repairs in one tail:** The state has only the last repair's version, so the rows of the first were still omitted. A developer (a model) then found by
reading, and showed in the simulator, that a row from between the two was called `superseded` by an older row from the future. If the stream has had several
repairs, the export now takes every row without a position whose version could be an earlier repair's: a lower, whole millisecond. A row below the last
repair's version counts as one that a repair may have lowered, so it is `undecided` against a higher version from before the cut.

A list of all repairs in the state would be exact. It was not built, because replicas that were upgraded at different positions would have different lists.
The cost is more rows from before the cut in such an export, and more `undecided` ones.

**Test:** `ReplayScenarioTest#rowsOfALostTimeRepairAreExported*`, `#rowsOfTwoLostTimeRepairs*` and `#rowFromBetweenTwoLost*`.
