# A stale read crossed to the other site during a leadership transfer

**Found by:** `HedgeScenarioTest.restartedLeaderServes*`, after other changes had shifted its schedule.

**How it showed:** One read took 82 to 88 ms, against a limit of 80. The earlier release also failed 3 of 40 seeds.

**Cause:** For the few milliseconds until it applied an entry of the new term, every replica refused stale reads as "not caught up", so the
client asked the other cluster.

**Fix:** A replica that kept up within the last 3 s stays readable. The read reports its staleness anyway.

**Cost:** None.

**Test:** That test, unchanged.
