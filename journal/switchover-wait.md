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

## At the peak

Once the peak held (`disk-bandwidth.md`), the waits were 1,109, 886, 640 and 572 ms, for pauses of 306 to 414 ms. Each run is
listed with its first switchover first.

| change | result | kept |
| --- | --- | --- |
| Together: (1) held writes are admitted oldest first, 48 per partition and iteration, (2) loads and links wait for 500 ms after that, (3) one server per cluster pushes a client's role records, and the catch-up's record is deferred | three runs: 1,090, 507, 309, 515; 1,624, 445, 399, 489; 851, 425, 387, 455 ms, for later pauses of 195-265 ms. Half the peak: 961, 328, 269, 310 ms. The three were not measured apart. By count, (3) cuts the pushes during a switchover from 72,000 to 16,000. | yes |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | first switchover, servers and generator: 604 ms, and 1,300 on a disturbed host; only the generator 1,338; only the servers 1,949 (disturbed); neither 2,896 (badly disturbed). The compilers use 0.6 instead of 1.2 cores; the request threads use about 5% more. | yes |

Admitting the backlog in one step made its oldest write wait for the newest at every stage: admission, fsync, apply and the
answer. In order of arrival, the oldest is answered while the newest, which has a whole pause of slack, still waits.

**Wrong guess: the rehearsal had compiled the switchover.** `-Xlog:deoptimization` showed about 50 optimized methods
discarded in each server and in the generator within a second of the first real switchover. The compiler had removed every
branch that the rehearsal did not take, such as those of a large backlog. A server that switches over monthly has mostly first
switchovers, so the servers run without that pruning. A new virtual machine misled us twice: its first run is always
slow, because the host has not backed its memory yet.

**The heap.** With a heap that grows on small pages, later switchovers on a quiet host waited 727 to 1,860 ms. The runs below
reserve it on huge pages, and have the first three changes of `owner-thread.md`, which were not measured apart from that.

| change | waits, the first switchover first | kept |
| --- | --- | --- |
| G1 in the servers and the generator | 882, 509, 337 ms; pauses of the generator up to 69 ms | in the servers |
| Shenandoah in the generator | 927, 947, 327 ms, with more steal; later, pauses up to 14 ms | yes |
| Shenandoah in the servers too | 1,884, 1,314, 1,566 ms | no |
| That with the default trap limits; with `-XX:-C1ProfileBranches` | 2,029, 1,079, 416; 3,592, 1,821, 827 ms | no |
| G1, no type speculation, inline string concatenation, a rehearsal with a real pause that the generator runs too, and 8 s more warm-up | 517, 474, 343, 575 ms. Deoptimized sites in the first switchover: 2 in the pair's servers, from 4 to 8 in each. | yes |

A trap limit of 0 also turns off the intrinsic that allocates a capturing lambda, which costs about 4% of the owner thread.

**What limits it now.** The servers' logs put the promotion 200 to 260 ms after the fence, of which 175 are the network. The
rest of the wait is the backlog, on a machine that also runs the generator and has a quarter of its CPU left.
