# `UNTRUSTED_DISK` returned for a moment after the disk was admitted

**Found by:** A scenario of the simulator, after another fix had changed its schedule.

**How it showed:** A server was ready, and 250 ms later `status` said that its replicas neither vote nor answer.

**Cause:** The mark is removed once a second. Until then the problem showed whenever a replica was not caught up, as during the leadership
transfer that follows its return.

**Fix:** The server remembers, from each tick, that this disk has caught up once.

**Cost:** None that is known.

**Test:** `DiskIdentityScenarioTest#standbyRevealsADisk*`, with seed 2.
