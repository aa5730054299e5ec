# A restart of a draining source server dropped the log of a paused link

**Found by:** A developer (a model), by reading. The simulator then showed it.

**How it showed:** All servers of a source were replaced while its link was paused, and the draining ones restarted. The link then
backfilled, which omits expired rows and can stall at the target's horizon.

**Cause:** [The last voter with a link's log](source-disk-replacement-drops-link-rows.md) stayed only while its server sent heartbeats.

**Fix:** It stays until its server has been silent for the rebuild delay, or is removed.

**Cost:** The drain of a dead server that may have the only such log takes up to that delay, 600 s by default.

**Test:** `LinkLogScenarioTest#drainingServerKeepsTheLogOfAPausedLinkThroughARestart`.
