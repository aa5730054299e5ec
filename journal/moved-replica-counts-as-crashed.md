# A moved replica counted as crashed

**Found by:** An independent tester (a model) of [the fix that carries the wait in votes](empty-disk-ends-standby-wait.md). It was a regression of that fix.

**How it showed:** The Standby was down, one server crashed, and another one was drained. After the crashed server's return and an election, the moved partitions
waited for the Standby. No write was lost.

**Cause:** The crashed replica queried the voters of its old membership. The drained server answered that it has no log, so two of three counted as crashed.

**Fix:** The replica revokes a wait that only its own count requires once a better log shows that the missing voter has been replaced, and most of
the new voters have reported or are excluded (`VoterReports`). It probes the members that it has not heard, before it answers a pre-vote.

**Cost:** A few probes after a crash beside a missing log.

**Rejected:** To count only when the replica settles: with one voter missing and one excluded, it settles before it hears of the new membership.
To trust the placement: it also drops a server whose disk was lost.

**What remains:** A replica that restarts again before the revocation keeps the wait.

**Test:** `RestoredMajorityScenarioTest#movedReplicaDoesNotCountAsCrashed` fails without the fix.
