# A discard of the Standby caused a false loss report

**Found by:** the simulator, in 3 of 100 seeds with accidents, once `LossCauses` accepted a discarded witness only during the partition's wait for it.

**How it showed:** After `rejoin --discard`, a partition that had been writable for seconds stopped, began an epoch, and reported a possible loss with an
incomplete export. No row was lost.

**Cause:** A server went down while the Active awaited the Standby, and so still had the mark of that wait at its next start. As a follower it saw the
empty Standby, and recorded that its only witness was gone. The leader's next record ended the wait, but not that record. The replica acted on it when it became the leader.

**Fix:** The end of the wait also clears that record. Such a late report had its cut at the head, so it never covered a receipt.

**Cost:** None.

**A second case:** The log [stores the wait's position](returning-voter-restarts-standby-wait.md), but a server compared it with its head only every 200 ms. One that was elected in between still
reported. A search over the time of the leader's death found a window of 100 ms. A new leader now compares first (`#*AndLeadsAtOnce*`).

**What remains:** A server that had followed no leader knows no position, which is [a known issue](returning-voter-restarts-standby-wait.md) with a test.

**Test:** `DiscardedWitnessScenarioTest#serverThatHasMissedTheConfirmationReportsNoLoss` fails without the fix.
