# A clean stop counted as a crash

**Found by:** A developer (a model), in the seventh seed of `RestoredMajorityScenarioTest#cleanRestartAndSingleCrashesNeedNoStandby`.

**How it showed:** One server lost its power, and the other two were stopped cleanly about a second later. Started again, they waited for the dead one, or for `recover`.

**Cause:** A new exclusion syncs the log by two empty writes to the stop marker's group. One of those could follow the marker, and erase it.

**Fix:** A server that has begun to write its marker makes no such write, and so activates no further exclusion. A clean stop needs none.

**Cost:** None.

**Test:** `RestartScenarioTest#cleanStopSoonAfter*`, of which two of seven delays fail without the fix.
