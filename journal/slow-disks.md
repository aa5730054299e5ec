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
