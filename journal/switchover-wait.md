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
a leader in a cluster's site makes a failover of that site 4 s slower. [An early commit](early-commit.md) later saved the same 70 ms.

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

**What limited it then.** The servers' logs put the promotion 200 to 260 ms after the fence, of which 175 are the network. The
rest of the wait is the backlog, on a machine that also runs the generator and has a quarter of its CPU left.

## On separate machines

3 + 3 virtual machines, 64 partitions, 4,000 clients, 45,000 writes/s, all write paths, TLS and 70 ms between sites. There were three
runs, of 10, 15 and 16 switchovers, and other changes came between them. Hosts withheld up to 5 of a server's 8 cores in them.

The report's phases came first. They showed that after the [early commit](early-commit.md), the activation was the largest excess.

| change | its own result | kept |
| --- | --- | --- |
| Held writes per partition and iteration: 12, 48 or all, in turns within one run | activation 141, 68, 84, 52, 767; 240, 51, 116, 76, 99; 122, 57, 46, 48, 35 ms. The longest waits did not differ beyond the noise. | all, up to 1,024 |
| Fence after three quick rounds of markers | Fence and drain had a median of 90 ms before and 88 after: no measurable gain on a healthy pair, for 0.6 s more before the fence. In the simulator it outwaits a delay of 80 ms that the lag accepted. | yes; the prediction needs them too |
| Push the promotion to clients 150 ms later (2595f5d), in turns within one run | undisturbed waits of 293, 329, 339, 346 ms with it, and 366, 292, 345 without | no |
| A copy of each strong read is held at the target | Simulator: reads wait at most 161 ms, like writes. Sending them only there would stop reads while the Standby is unreachable. | yes |
| Three servers race the promotion and the rollback | Simulator, together with fast failure detection: waits of at most 191 ms with a controller killed at the fence, and 351 ms with one paused. Not measured alone. | yes |
| A timer for the rollback's deadline | Simulator: the longest wait is 112 to 153 ms above `--max-pause`. | yes |
| Validate and encode held writes during the pause | Not built: the slowest writes spent about 3 ms in encoding. | |

Small batches had helped on one machine, where a commit takes 2 ms. Here one takes 20 to 50 ms, and only three small records may be
uncommitted, so the rest of the backlog waited for a second commit.

| last run, ms | floor | median | range |
| --- | --- | --- | --- |
| fence | 0 | 22 | 14-50 |
| drain | 35 | 60 | 41-111 |
| commit | 70 | 86 | 78-110 |
| activation | 0 | 51 | 38-266 |
| writes refused | 105 | 175 | 128-241 |
| longest wait of a write | 140 | 397 | 292-463 in the first nine; up to 2,922 afterwards, on starved servers |
| request to result | | 1,630 | 1,180-2,580 |

**The target of 200 ms is missed.** The pause has three Raft commits in sequence, each the slowest of 64, and under load a round trip
inside a site takes 8 to 10 ms on these machines. The slowest writes then lose 30 to 70 ms in the network and as much in the client, when
about 9,000 answers reach four client machines at once.

**The prediction** of `--dry-run` was below the pause by a median of 38 ms in 28 switchovers, from 127 ms above to 179 below. Three more had
none. Markers do not cause the resends and role pushes that compete with a real fence, which is the likely reason.

**Wrong at first.** The phases took each step's last occurrence. With 40 + 40 servers, leaderships moved after the promotion, the new
leaders repeated the fence's event, and the report showed a commit of 0 ms. A step now counts when a partition first takes it.

## The oldest held write

On a quiet machine the slice's fence took 10 to 20 ms and its activation 30 to 150, and the longest wait had a median of 285 ms against a floor of 149. Samples from the 250 ms after each promotion, on an overloaded machine, showed no single cause.

- **The backlog was one batch.** About 2,700 writes per server passed admission, compression, two logs, applying and the responses in sequence, so the oldest waited for the newest at each stage.
  Only the oldest matters: one that arrived 100 ms later has 100 ms of slack. Slices lost [above](#on-separate-machines), when only three small records could be uncommitted; 16 can now.
  They start at 12 writes per partition and double, which keeps each within its slack as long as the backlog is worked off twice as fast as it formed.
- **Polls ran in the pause.** Status reports and the pause's own timeline, both JSON, had about a tenth of the owner's samples. They now wait for the `PauseWindow`.
- **Followers applied the backlog at once**, on the thread that also leads other partitions. They now wait for the window's end. This was not measured alone, and is not in the table.

Ten switchovers at the slice's load from 300 clients, on 18 cores. One run each; the second also has the cubic [batch interval](batch-interval.md).

| medians, ms | fence | drain | commit | activation | longest wait; the first, which was the worst |
| --- | --- | --- | --- | --- | --- |
| before | 11 | 42 | 84 | 53 | 285; 519 |
| slices, and no polls | 9 | 41 | 82 | 48 | 257; 361 |

The activation includes the last slice, so it hardly changes. **The target of 200 ms is missed.** Switchovers away from the clients took 213 to 236 ms after the first. Those towards them took 247 to 313, of which 26 to 107 were in the generator,
which gets the refusals of a whole round trip at once. In the first switchover, 240 of 361 ms were in the generator.

With all changes, in [three alternating pairs of runs](slice-runs.md#gateways-commit-against-the-release-on-one-machine), the median fell from 267-305 to 253-286 ms, and the worst wait did not improve.
The first two switchovers still have an activation of 76 to 124 ms, against about 40 later, so the scratch pair does not warm everything.

**The scratch pair stays.** Method profiles from an ahead-of-time cache would need a training run with the user's JVM options, and mirrored writes would not run the append or the response. Neither was tried.
