# The stalled attempt of a role change undid a later one

**Found by:** an independent tester (a model) of the core, who tried to break the guard of administrative changes.

**How it showed:** `offline west` timed out behind a proxy. After another `offline` and a `rejoin`, it arrived, and west was Offline again.
A stalled `rejoin --discard` replaced the plain `rejoin` that followed it, and the lost rows were not exported.

**Cause:** Only the epoch guarded a request, and these role changes keep the epoch.

**Fix:** The request names the latest role change that its command has seen, and is refused after another one. A failover is exempt, since
it must overtake a switchover.

**Cost:** Of two commands that race, the second exits with "not started".

**Test:** `LateRequestScenarioTest.stalledOfflineDoesNotUndoALaterRejoin`.

A stalled `table drop` needed [a further fix](stalled-drop-follows-create.md).
