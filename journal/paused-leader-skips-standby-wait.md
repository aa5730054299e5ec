# A paused leader continued without the wait for the Standby

**Found by:** An independent tester (a model) of [the fix that carries the wait in votes](empty-disk-ends-standby-wait.md).

**How it showed:** A leader's machine was paused. The other two servers acknowledged writes, and returned with an old and an empty disk. The leader resumed
in its old term, strong reads missed acknowledged rows, and the streams forked.

**Cause:** Only a vote carried the wait, and the old disk acknowledged the leader before its timeout, so there was no election.

**Fix:** A crashed replica that counts a crashed majority does not follow a member that was already the leader at its first report. It advances its term,
and its vote in the next election carries the wait.

**Cost:** One more election in that case.

**What failed:** To depose every member that reports as the leader. An uncertain replica repeats its queries, so only the first report shows a leadership from before its start.

**Rejected:** To let a leader without a recent quorum step down at a query. Acknowledgements in its socket from before the pause make the quorum look recent.

**Test:** `RestoredMajorityScenarioTest#pausedLeaderDoesNotEndTheWait` fails without the fix.
