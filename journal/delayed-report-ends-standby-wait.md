# A delayed report of the Standby ended the wait

**Found by:** the simulator, once [an additional election](paused-leader-skips-standby-wait.md) had made the survivor the leader.

**How it showed:** The survivor of a restored majority waited, and then received a progress report that the network had held since before the crashes.
It continued its stream, which forked.

**Cause:** The wait discarded the reports that had arrived, but accepted any later arrival.

**Fix:** A report ends such a wait only if it echoes a heartbeat that this server has sent since the wait began.

**Cost:** The wait lasts up to one heartbeat interval and one round trip longer.

**What failed:** The first guess was a loop of elections.

**Test:** `RestoredMajorityScenarioTest#lateQueryOfTheSecondOldDiskDoesNotEndTheWait` fails with seed 2 without the fix.
