# One slow disk

**Problem.** With one Active server's disk capped at 5 MiB/s, writes on the slice waited for 16.8 s. The stages put 9.5 s of that in refusals by that server.
For the first 8 s of the cap nothing waited: two followers commit without the leader's disk, and the leader applies and acknowledges such entries.
The refusals began once its buffers were full.

| option | verdict |
| --- | --- |
| larger buffers | They only postpone it: the disk takes 5 of 25 MiB/s. |
| acknowledge without applying | Strong reads and duplicate checks need the applied state, so the leader could do nothing else. |
| pass the leaderships on while the buffers last | chosen |

`StorageMonitor` reports a server whose oldest unsynced write is 200 ms old, or whose row buffers are full. The old rule needed 3 s without any sync,
which a slow disk never meets. The [failure detector](failure-detection.md) moves nothing if the neighbors are behind too. The successor gets its vote from the
third replica, so the transfer needs no sync on the slow disk.

In one run with a cap of 25 s, the longest wait was 510 ms in the first second and 309 ms afterwards. The three seconds before the cap had up to 549 ms, because the hosts
withheld CPU. The same cap on a Standby server left the lag under 580 ms. Slow reads of row files are not detected.

## Staggering

Replicas receive the same rows, so they flushed together and reached their compactions together. Each server now shrinks its write buffer by a random share of up to a
quarter, which moves both apart without coordination. A token that allows one compaction per group was rejected: a server's files mix
all of its partitions, so it would need the tokens of all its neighbors. The gain is not measured.

## Under the main job, and in a switchover

The target is no failed write, and no wait above 1 s. No write failed in any of these.

| where | disk | longest wait, ms |
| --- | --- | --- |
| simulator, 84 cases: a server of either cluster, from 3 s before a switchover's request until its fence | 60 ms to 7 s per operation | 143 to 610, with strong reads |
| the slice on separate machines, `762f2bb4` | 20 operations a second for 43 s, through two switchovers | 464 at the onset; 318 and 300 in the switchovers. One of 751 was a starved server's, in the other cluster. |
| full size, `44710f27` | the same for 22 s; 200 operations and 5 MiB a second for 20 s | 449 and 532 at the onsets, and **1,114** once |

The onset is the 200 to 400 ms until the leaderships leave, and their transfer.

**The 1,114 ms needed a second fault.** A leader stalled for over 600 ms, and nine of its partitions had the slow disk as a follower. Every commit then needs that leader, and so does every vote.
Its followers still began a takeover, which ended only after the stall, and added an election and a first entry that both passed through the starved server.
A follower whose storage is behind now nominates nobody, unless the leader's connection has closed. In the simulator, a stall of 350 ms then moves no leadership instead of eight, and the wait falls only from 370 to 360 ms,
because nothing is starved there. **The stall itself remains:** a group with two impaired replicas of three waits for one of them. A leader that never resumes is now replaced after Raft's 500 to 900 ms.
