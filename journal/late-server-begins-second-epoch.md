# A late server began a second epoch, and the wait for an epoch was no problem in the status

**Found by:** A lead from one earlier run. A developer (a model) reproduced both in the simulator.

**How it showed:** The Active restarted without the other cluster, and [began an epoch](restored-majority.md#a-new-epoch-without-a-report). In one of six seeds, a
server that started later began another. If the role store failed in between, its partitions refused writes, and `status` named no cause for that.

**Cause:** No running server remembers the late one, so it needs a new epoch until it has seen the stream continue. It accepted leaderships before that.
The state was left out of the problems because it normally lasts for one commit.

**Fix:** A server accepts no leadership while one of its replicas would need a new epoch. After 5 s, the wait is a `STREAM_ROLLBACK` problem.

**Cost:** Such a server leads about a second later. If it wins an election before that, it still begins an epoch, which loses nothing.

**Tests:** `RestoredMajorityScenarioTest#lateServerBeginsNoSecondEpoch` and `#waitForTheEpochOfARestart*`.
