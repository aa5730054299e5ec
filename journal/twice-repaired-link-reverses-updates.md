# After two repairs, a link let an expired row outrank its update

**Found by:** An independent tester (a model) of the links and the time repair, on real processes.

**How it showed:** A paused link's source was repaired twice, and its rows expired. The target, which kept them longer, ended with the older
value.

**Cause:** A row that the source no longer stored got the version of the last repair. The developer had seen that case, and taken it for too
rare.

**Fix:** A transfer first finds the repairs in its backlog. Such a row gets the lowest version of those that follow it.

**Cost:** The backlog before a repair is read twice.

**Test:** `LinkTimeRepairScenarioTest#expiredRowsKeepTheirOrder*`.
