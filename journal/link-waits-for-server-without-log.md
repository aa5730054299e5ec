# A link waited for a server that could not have its log

**Found by:** an independent tester (a model) of the connectors. The wait for a replica with the log had introduced it.

**How it showed:** After a restart of two of three source servers, a link beyond its log budget started no backfill until the third
returned.

**Cause:** Only memory told a truncated log from one that begins with a snapshot.

**Fix:** The partition's state records it.

**Cost:** One byte in that state.

**Test:** `BackfillScenarioTest.restartedMajorityDoesNotWait*`.
