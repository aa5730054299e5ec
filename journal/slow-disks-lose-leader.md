# With slow disks, a partition never elected a leader

**Found by** an independent tester (a model) of role changes.

**How it showed.** With 600 ms per fsync on three servers and one of them killed, two to four of four partitions saved no write in 55 s.

**Cause.** An election takes the candidate's fsync and then a voter's. The timeout of 500 to 900 ms covered both, and each expiry discarded the election. With 1 s per fsync, not even a single voter won.

**Fix.** A timeout no longer discards the work of a disk.

- A node that is storing a vote does not time out, and grants no pre-vote.
- A candidate that has timed out still counts the votes of its term, until a pre-vote lets it start the next one. Its term and its own vote are unchanged, so this is an election of ordinary Raft.
  It stops requesting them, since a candidate that can only send would otherwise restart the voters' timers for ever.

Doubling the timeout was the first idea, and was not built. It needs a cap, and a group that had a bad period would then be slow to replace its next candidate.

Seconds from the loss of the leader to the next commit, as the mean and the maximum of 200 simulated groups:

| voters, live, slow | 600 ms per fsync | 1 s | 2.5 s |
| --- | --- | --- | --- |
| 3, 2, 1 | 1.8, 2.1 | 2.6, 2.9 | 5.6, 8.2 |
| 3, 2, 2 | 2.6, 2.7 | 3.8, 6.5 | 8.3, 9.1 |
| 3, 3, 3 | 2.8, 5.0 | 4.2, 5.6 | 9.2, 17 |
| 5, 5, 5 | 2.8, 5.1 | 5.0, 17 | 19, 320 |

Five voters on disks that slow can need many rounds, probably because three candidates that split the vote are themselves a quorum for the next pre-vote.
Refusing pre-votes during every write of the term, and not only of a vote, did not help (389 s).

A partition never has five voters, but it has four during a move, and those took 14 s, and 197 s at worst. So until it knows of a leader, a node now spreads its timeout
by three times the sync of its last vote, which counts up to 5 s. With 2.5 s per fsync:

| voters | before | once the sync | three times (chosen) |
| --- | --- | --- | --- |
| 3 | 9.3, 17 | 9.5, 19 | 9.1, 13 |
| 4 | 14, 197 | 9.4, 31 | 8.7, 19 |
| 5 | 19, 320 | 10, 25 | 9.2, 23 |

**Cost.** A pre-vote that meets a vote's fsync is repeated 100 ms later. After a vote on a slow disk and a failed election, the next can start up to 12 s later.

**Tests.** `ElectionTest#electionEndsAlthoughItsSyncs*`, whose nine cases all fail without the fix, `#voteThatArrivesAfterTheTimeout*`, `#lateVote*` and `#fourVoters*`.
