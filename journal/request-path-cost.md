# The cost of a request in the client and in the gateway

## Problem

At full size, the gateway thread used 0.51 cores, and 0.55 to 0.75 during a switchover, so on a starved machine it saturated. The generator needed 54 µs a request, and its
own delay was the longest stage of the worst waits.

## What the profiles showed

The shares are of the thread's samples, from async-profiler on `3f078564`. A change's own gain is at most its share.

| finding | gateway | generator | change |
| --- | --- | --- | --- |
| **Each capturing lambda is a native call.** With `-XX:PerMethodTrapLimit=0`, C2 does not use its intrinsic for `Unsafe.allocateInstance`. In a loop, a lambda takes 56 to 71 ns instead of 13 to 15. | 2 to 4% | 4 to 9.5% | Classes for the attempts, timers, flushes and futures of each request. The option stays, for [the first switchover](switchover-wait.md#at-the-peak). A limit of 1 restores the intrinsic, but also the traps. |
| Each new leader made every operation look up its route, and every partition's next write copy its queue. | 4.3 + 4.8%, in part the same samples | | A route version and a notification per partition. |
| The hash sets of operations, queues and leases | 3% | 4% | A linked list through the operations, an array and a field. |
| The scan for late writes, every 10 ms | 3.9% in a pause | | Its interval grows with the operations, up to 40 ms. |
| A client's requests passed through the inbox, and waited for the next poll cycle. | 1%, and 1 ms | | The gateway handles them when it reads them. |
| Sockets, TLS and Netty | about 60% | about 40% | None here. They follow the flushes; see [the response pacing](response-pacing.md). |

**The generator's heap was the larger cause of its delays.** On a client machine, G1 had a heap of about 250 MiB, and collected at least once a second, with 80 to 140 ms of CPU each time. One application server
has a hundredth of that load. The local benchmarks already ran the generator with Shenandoah and a reserved heap, and `benchmarks/full-size` now does too.

| 100 clients and 1,024 partitions on five busy cores; one run each | pauses in 20 s | longest, ms |
| --- | --- | --- |
| G1 | 21 | 25 to 37 |
| G1 with 1 GiB reserved, and concurrent refinement | 6 | 48 |
| ZGC | 8 | 0.04 |

A larger G1 heap lost: rarer but longer pauses still hit one of 40 machines in most switchovers.

**A client's own stall made it leave a healthy gateway.** Its ping waited for the next flush while its timeout ran. After the stall, the idle spare answered first. The timeout now counts from the flush.
`stallsOfTheClientDoNotMoveIt` fails without that. The moves at full size were not counted.

Keeping clients on their gateway during a pause was proposed, because slow writes showed 65 to 200 ms of `no_response`. It was not done: the first attempt stays valid after a move, and the first answer wins.

## Results

**By themselves, the changes in the first table gain at most 4%, which is within the noise.** That was with one server per cluster, 64 partitions and 100 clients at a full-size machine's rate, alternately, on a busy machine.
It had no elections and no pause, so two of the changes had nothing to save. The guess had been 15 to 25%.

| | before | after |
| --- | --- | --- |
| gateway thread, % of a core | 38; 40; 37 | 38; 38; 35 |
| generator, µs per request | 53.6; 57.7; 51.2 | 52.4; 52.5; 51.5 |

The larger differences at full size, with one run each, are therefore mostly those of the collector, the response pacing and the hosts.

| median machine | `3f078564` | `e1ca57f3` |
| --- | --- | --- |
| generator, µs per request | 54 | 39 |
| gateway thread, cores, with the response pacing | 0.51 | 0.38 |
| writes whose longest stage was the generator's delay | 231,000 | 35,000 |
| cores that the host withheld from a client machine | 0.73 | 0.23 |

[The next entry](generator-cost.md) continues with the client machines.
