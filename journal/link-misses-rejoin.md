# A link that had missed a rejoin released its log too early

**Found by:** The simulator's developer (a model), by reading, as [a gap of an earlier fix](simulator.md). A scenario then showed it.

**How it showed:** The source still took the target's Standby for Offline after its rejoin. After a failover, the link needed a backfill,
which omits overwritten and expired rows, and can stall at the horizon.

**Cause:** The link chose by its own copy of the roles whose cursors release the log, and so read those of the Active.

**Fix:** A cursor comes with the version of its server's role record. A scan that meets a later version than the one that it was started
under releases nothing.

**Remaining:** A fork or a last resort in the target can still lose rows that both clusters had confirmed. The link then backfills.

**Cost:** One more field in `CursorResponse`. The log is released one scan later after each role change.

**Test:** `LinkLogScenarioTest#linkThatHasMissedARejoin*`.
