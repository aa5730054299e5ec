# A restart of a draining source server dropped the log of a paused link

**Found by:** A developer (a model), by reading. The simulator then showed it.

**How it showed:** All servers of a source were replaced while its link was paused, and the draining ones restarted. The link then
backfilled, which omits expired rows and can stall at the target's horizon.

**Cause:** [The last voter with a link's log](source-disk-replacement-drops-link-rows.md) stayed only while its server sent heartbeats.

**Fix:** It stays until its server has been silent for the rebuild delay, or is removed.

**Cost:** The drain of a dead server that may have the only such log takes up to that delay, 600 s by default.

**A lead that was no bug:** That every dead voter outside the placement stays so long, and makes the quorum 3 of 4. It leaves at once unless no placed voter has
the log that a link needs (`MembershipScenarioTest#deadServerThatIsDrained*`, `LinkLogScenarioTest#deadServerStopsVoting*`). If it stays, the partition tolerates no second
failure, as with any dead server before its rebuild. `safe-to-stop` counts it.

**Test:** `LinkLogScenarioTest#drainingServerKeepsTheLogOfAPausedLinkThroughARestart`.
