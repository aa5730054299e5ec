# A member served a role record that was never committed

**Found by** an independent tester (a model) of role changes, with network cuts alone.

**How it showed.** A leader logged a rollback alone, won the next election, and was cut off again. It then rejoined and served the rollback, while the
others committed the promotion. Both clusters were Active in one epoch.

**Cause.** The winner of an election saves a snapshot, with its uncommitted transactions. ZooKeeper's truncation cuts only the log, and reloads that snapshot.

**Fix.** No member truncates. Where ZooKeeper would order it, the leader sends a snapshot, which replaces all of the follower's files with one write
of the [manifest](member-snapshot-damage-two-actives.md). A member's own snapshot counts only once it has logged a later transaction.

| option | why not |
| --- | --- |
| Verify the truncation, and else rejoin empty | An empty member has no vote. With the third site down, network cuts alone would end the quorum. |
| Always send a snapshot | Every election, and so most failovers, would wait for a transfer between sites. |

**Cost.** A former leader with an uncommitted transaction receives a snapshot. An upgrade of ZooKeeper must check that `LearnerHandler` still falls back
to a snapshot after `startForwarding`; the test fails if a follower keeps the transaction.

**Test.** `MemberFaultTest#uncommittedTransaction*`.
