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

Each probe carries that share, and [the rules](../docs/architecture.md#dead-and-slow-servers) compare it with the neighbors'. Leaderships leave a few at a time, so a server that is late because of its own load stops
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
