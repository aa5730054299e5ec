# A replay retried a sequence gap until its timeout

**Found by** the simulator, in a random run after the [fix for time repairs](replay-after-time-repair.md).

**How it showed.** A failover lost a replay's first write. The second got `SEQUENCE_GAP`, and was sent again until the timeout.

**Cause.** That fix moved a replay's writes from a producer's pipeline to plain calls. Its author assumed that a call fails on a gap, but the code is retryable.

**Fix.** A write is sent only in the epoch of its look-up. In a later one, the replay reads its cursor. It fails with "run the replay again"
if a write is lost, and otherwise marks the keys again.

**Cost.** Two reads after each role change.

**Tests.** `ReplayScenarioTest#replayFailsAtOnceIfAFailoverHasLostItsFirstWrite` and `#replayContinuesAfterASwitchover`.
