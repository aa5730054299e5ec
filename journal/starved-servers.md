# Leaderships on a starved server

**Problem.** Among 80 virtual machines, a few always get under half of their CPU time, and every 20 to 60 s they are others. [The detector](failure-detection.md) needs a mean round trip of 40 ms, which such a server
reaches only once its queues are long. It then gave up all leaderships, looked healthy without them, and got them back: five times in 35 s on one server. A switchover waits for the slowest leader of each cluster.
With two of eight starved in `benchmarks/starved-servers`, the fence took 40 to 124 ms and the activation 125 to 557.

| signal | verdict |
| --- | --- |
| a lower limit on the round trip | It includes the observer's delay and the network's 2 to 10 ms, against about 11 ms for a starved server without load. |
| the owner's busy share | It falls when the leaderships leave, and a hot partition would move from server to server. |
| CPU time against wall time, or the kernel's steal counter | It depends on the hypervisor, and the simulator has neither. |
| the mean lateness of the server's own ticks | One stall of 250 ms looks like a second of starvation. |
| **the share of ticks that are 8 ms late** | About 35% on a server that runs for 40% of the time, calculated for the benchmark's slices, with or without load. One stall is one tick. |

Each probe carries that share, and [the rules](../docs/internals/architecture.md#dead-and-slow-servers) compare it with the neighbors'. Leaderships leave a few at a time, so a server that is late because of its own load stops
once it has shed enough. They go only to a replica with at most half the share, and so never to a saturated one. They return after the existing backoff, from about four neighbors at a time, so that the first ones probe the server.

## Result

8 + 8 servers with gateways on one machine of 32 cores, two starved in each cluster. One run each. "After" also has the cubic [batch interval](batch-interval.md) and
[the changes in the pause](switchover-wait.md#the-oldest-held-write), so the table does not isolate this rule. The simulator does: `SlowServerScenarioTest` moves each leadership once, and then no write waits 25 ms.

| | before | after | target |
| --- | --- | --- | --- |
| write p50, p99, longest, ms | 55, 201, 617 | 43, 119, 461 | p99 100 |
| elections in 40 s | 219 | 430 | |
| ten switchovers: median fence, drain, activation, ms | 53, 50, 214 | 28, 47, 176 | |
| their longest write wait: median, worst | 546, 2,095 | 571, 1,323 | 350, 500 |

**The switchover's wait did not improve.** The machine has few idle cores for 16 backlogs at once: the generator's own delay was 36 to 435 ms of each slowest write. A starved server also stays some clients' gateway,
and a server that becomes starved keeps leaderships for the first one to three seconds. Elections doubled, because each starvation now moves 32 leaderships away and back.

**Not changed.** A single stall above 120 ms still causes a takeover, because a server that has died looks the same until it resumes. A demotion for storage still moves all leaderships at once.

## A load share instead of a threshold

**Problem.** At full size, that rule made 1,160 to 2,800 elections a minute in the Active. The logs of 40 servers over three minutes showed why: starvation is no state of a few machines, but bursts of 1 to 3 s on nearly all, about every 25 s.
The mean of 20 ticks crosses 20% after five late ticks, and stays above its lower limit for long enough to move all 26 leaderships. Without any such transfer, the write p99 was 257 ms instead of 222, so moving helps, but it was overdone.

One rule, [`LoadShare`](../docs/internals/architecture.md#dead-and-slow-servers), now replaces the starvation threshold and the immediate demotion for storage. It is a token bucket, which is a sequential test: its false alarms fall exponentially with the burst,
and a worse server sheds sooner. In a model of one server with independent late ticks, for ten hours:

| late ticks | threshold: moves a minute; mean leaderships of 26 | token bucket |
| --- | --- | --- |
| 5% | 8.7; 25.8 | 0.0; 26.0 |
| 10% | 10.2; 1.1 | 1.8; 25.9 |
| 15% and more | 0.4; 0.0 | 0.4; 0.1 |

| at full size, one run each, on different hosts | before | load share | with the two rules below |
| --- | --- | --- | --- |
| elections a second of the median server: Active; Standby | 1.19; 0.54 | 0.19; 0.08 | 0.08; 0.00 |
| write p99, ms | 222 | not merged | 158 |

The last column also has cheaper servers and gateways, so its p99 is not the gain of these rules.

- **Clients leave first.** They cost nothing but a repeated request, and the gateway needs as much CPU as the owner. Only the simulator isolates this (`GatewayScenarioTest`).
- **The Standby sheds only when it is saturated.** No write waits for it, and each move restarts a stream. A catch-up moves its leaderships in time.

| option | verdict |
| --- | --- |
| A higher threshold, or a longer mean | It still moves all or nothing, and reacts as slowly to a bad server as to a doubtful one. Not built. |
| The owner's busy share as a cause to shed | A hot partition would move from server to server. It only keeps leaderships *away*, from 85% on. |
| Neighbors return until the server objects | Twelve of them overshoot together. Each partition now has a rank among its server's, so all derive the same subset from the reported share. |
| A ramp of twice the backoff | A paused server was whole again later than `FailureDetectorTest` permits. |

**Wrong guess.** A duty cycle of 9 ms in 27 seemed a harder starvation than 14 in 37. In the simulator, a tick that follows a resume by 50 ms is then always 4 ms late, and never counts.

**Left open.** A server with a burst in each backoff of 32 s ends with no leaderships: 3 to 6 of 40 did, and the busiest had 35 to 47 instead of 26. Since that run, a transfer avoids a successor that already has a quarter more than its preferred ones.
The next run, on better hosts, had at most 38, about 300 elections a minute, and a write p99 of 126 ms.
A stall above 120 ms still causes a takeover, which made under a tenth of the remaining elections. A server that has died looks the same, and a killed one needs a *shorter* timeout to meet its target.

## Fewer moves that gain nothing

At full size, on hosts that withheld a core from the median server, ten switchovers moved 3,432 leaderships before their fences. Single stalls moved about 1,300 more in five minutes.

| cause | change | its own gain |
| --- | --- | --- |
| Three late ticks sufficed before a fence, and a quarter of the servers had them. | A server needs three more than its neighbors' median. | Simulator, four of five servers a little late: 0 moves instead of 6. Full size, on other hosts: 66 moves per switchover instead of 343. |
| One late round trip was a suspicion, although its sender was running again. A suspicion of one tick then demoted the server. | Both need a repetition. | Simulator, 35 stalls of 120 ms on a server whose packets are 15 ms late: 0 moves instead of 7 to 17. |
| A shed lost over a sixteenth of the markers, and the round waited for its timeout of 1 s. | It ends when all servers have responded. | Simulator: the switchover ends within 1.3 s with three seeds, and did with one. |
| A failed last round left the pause window open for 500 ms, in which nothing was shed. A fence after the rounds' timeout had no window. | The next round closes it, and every fence opens it. | Not measured. |
| Leaderships returned to a server that was late again. On the slice, such a transfer took up to 430 ms. | None returns to a server with two more late ticks than the leader. | Only in the simulator. |
| A starved gateway kept its clients through the pause. | They leave during the rounds of markers. Their repeated writes [keep their place](backlog-order.md). | Only in the simulator. |

**Most moves of `benchmarks/starved-servers` are its purpose.** Every 20 s, two other servers of the Active are starved, and each has 32 leaderships that leave and return.

With all of them, in one run each: a write p99 of 106 ms, from 119, and ten switchovers with a median of 359 and a worst wait of 483, from 389 to 461 and 533 to 623. The two commits did not alternate.
The switchovers' run had 845 elections, as before. The other had 329 suspicions of a partition's leader, where an earlier run with another seed had 97. The [unscaled timeout](failure-detection.md#the-slice-on-separate-machines-with-load-shares) is one cause; see [below](#where-the-suspicions-come-from).

| tried | result |
| --- | --- |
| A tick that is 24 ms late counts twice | It sheds sooner: in about 1.8 s instead of 3, by calculation. One pair of runs had a write p99 of 108 ms with it and 158 without, on a host whose steal fell between them. A quiet run without it had 119. Not adopted: its further moves at full size are unmeasured. |
| A takeover avoids a follower with 25% of late ticks | Dropped. In the simulator, that follower reports a reduced share only five ticks later, which has the same effect. |

## Where the suspicions come from

The 97 and the 329 counted partitions, for both followers, in both clusters. One event is about nine of them. These runs count by phase, on `41090bb2` with one seed and 32 cores. Each is one run, and the first had five times the second's steal.

| suspicions of an Active's leader: partitions (events) | limit for an overdue probe scaled with the load, as before | unscaled, 120 ms |
| --- | --- | --- |
| in the first 50 s of the load, **with no server starved** | 67 (10), and 5 takeovers | 169 (19), and 55 takeovers |
| in the 40 s with two of eight starved | 30 (4), and none | 1 (1), and none |
| write p50; p99; longest in those 40 s, ms | 68; 327; 2,185 | 36; **101**; 376 |

**The guess that starvation causes them was wrong.** They come from the start of the load, when 16 cold servers, their compilers and their scratch pairs saturate the machine, and the unscaled limit more than doubles them.
It stays, because it is what lets a paused server meet its target. On the Standby nothing needs it, so both limits are now three times as high there outside a role change:

| on the Standby, in a whole run: suspicions; takeovers | `44710f27` | with the higher limits |
| --- | --- | --- |
| ten switchovers | 120; 36 | 0; 0 |
| no switchover | 452; 121, with 12 times the steal | 0; 0 |

In the simulator, nine stalls of 300 ms move no leadership of the Standby. **On the Active, a stall of 120 to 220 ms can still move leaderships away and back, and a longer one always does.** Until it ends, it looks like a pause, whose target needs the takeover.

## What is left

| | target | `44710f27` | with [the stable fence](moves-before-the-fence.md) and the Standby's limits |
| --- | --- | --- | --- |
| write p99, ms | 100 | 106 | 101 |
| ten switchovers: median; worst | 350; 500 | 359; 483, and 332 with a worst of 4,571 | 358; 470 |

Each figure is one run. Both targets are missed by less than the runs differ. The 4,571 and the 470 were the first switchover, which probably met the backlog of too short a warm-up.

- **The p99** has two causes, by calculation. A newly starved server leads for another 2 s on average, which is 3% of the writes. And a ninth of the partitions have both starved servers as replicas, so one of them is in every quorum.
- **The switchover** loses its time in the activation, 65 to 233 ms against 40 without starvation, on a machine that is three quarters busy and takes 8 backlogs at once.

| tried | result |
| --- | --- |
| A late tick takes up to three tokens, in proportion to its lateness | It shed 389 leaderships instead of 95. Its p99 is unknown: a warm-up of 30 s left a backlog of seconds in both runs, where 50 s left none. Not adopted, because moves are already too frequent at full size. |
