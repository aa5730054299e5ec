# A returning voter started a second wait for the Standby

**Found by:** An independent tester (a model) of [the fix that carries the wait in votes](empty-disk-ends-standby-wait.md). It was a regression of that fix.

**How it showed:** A server stopped during the wait, which the Standby or `recover fork` then ended. When it returned to restore a majority, every
partition waited again for a Standby that was gone. No write was lost.

**Cause:** The log had one flag for the whole server. A restart dated the wait to the restart's epoch, and a confirmation by the Standby changes no epoch at all.

**Fix:** A wait has an epoch and the position at which the stream has stopped (`StandbyWait`). The flag stores both for each partition, and a vote carries both.
A candidate ignores a wait that its stream has passed, which is the rule by which the voter itself ends it. New evidence of a crashed majority, and a crash
without a witness, reset the position, because the disk may be a copy from an earlier wait.

**Cost:** 20 bytes per partition after the flag's byte, which earlier releases ignore, and 8 more bytes in such a vote.

**Rejected:** The voter's position or term at the start of its wait. A survivor that was cut off can have later records from before the crashes.

**What remains:** A voter that stops before it has followed any leader of the wait knows no position. If the Standby ends that wait, the vote can start a needless one.
`#voterThatHasFollowedNoLeader*` is expected to fail.

**Tests:** `RestoredMajorityScenarioTest#voterThatWasStoppedBefore*` fail without the fix.
