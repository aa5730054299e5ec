# The longest write wait in a switchover

**Problem.** At a quarter of the peak, the baseline's longest wait was 664 to 796 ms in the first switchover and 385 to 477 ms
in later ones, for pauses of 195 to 287 ms. The runs are as noisy as those in `pacing.md`.

With 70 ms between sites and ZooKeeper's leader in the third, the fence needs 35 ms to reach the Standby and the promotion
140 ms. A client in the old region then needed 105 ms more to learn of it, send and get its answer.

| change | alone | kept |
| --- | --- | --- |
| Clients send to the target from the fence on, and it holds the writes | half the peak, later switchovers: 583 and 376 ms with it (a disturbed run), 555 and 483 ms without. It saves 70 ms by construction; the measurement does not resolve that. | yes |
| A rehearsal on a scratch pair in each server | half the peak, first switchover, three pairs of mostly disturbed runs: pauses 523, 352, 536 ms without and 312, 385, 307 ms with; waits 1,001, 6,022, 2,010 and 843, 6,582, 895 ms | yes |
| Clients add the link's delay themselves in the benchmark | makes 4,000 clients possible: the link process would need 24,000 files | yes |

The first switchover was slow for two reasons: the Standby's write path ran in the interpreter, and both sides loaded classes
and built JSON serializers on the owner thread during the pause. Mirroring dry-run writes during the catch-up would not have
run the append and the acknowledgement, and adds load at the worst moment. An ahead-of-time cache with method profiles needs a
training run in the build, and was not tried.

**Not built: ZooKeeper's leader in the target's site.** It would save 70 ms, but ZooKeeper has no way to move its leader, and
a leader in a cluster's site makes a failover of that site 4 s slower.

**What limits it now.** The wait exceeds the pause by the time to work off the backlog. On one machine that also runs the
generator, little CPU is left for that at the peak.
