# Starved client machines

**Problem.** In one full-size run, three client machines got only 1.1 to 1.3 cores and needed 1.5, of which about 0.6 is the machines' tunnel. They had the longest wait in eight of ten switchovers,
with up to 970 ms of their own delay. That delay lasted for seconds, while half a core was idle: one thread had a backlog, and no other could take it. Safepoints were not the cause; in the next run, 99% took at most 8 ms.

## Changes

| change | why |
| --- | --- |
| **A thread sends the other threads' requests that are 10 ms overdue.** | It uses the idle virtual CPUs. No wait is hidden: a request is timed from when it was due, and those in flight on a stalled thread still wait for it. |
| Huge pages, and a heap of 4 GiB instead of 2, in `benchmarks/full-size` | 100 clients have 102,400 pipelines, so most writes miss the TLB. The local benchmarks had huge pages already. |
| Slow-write reports without streams or searches; a ring for the open requests; one route for all partitions; an array of partition writers | The reports were 8% of the profile, and a starved machine has only slow writes. The others were 2 to 4% each. |
| All servers are seeds in `benchmarks/full-size`. | Connecting took over 15 s, because 4,000 clients each dialed the same six servers. With twelve seeds, of which each dials three, 100 clients connect in 1.5 s on one machine. That was not timed at full size. |

One of three threads shared its core with a process that took 85% of it, in slices of 60 ms on average. The load was a client machine's, on a busy machine, in three alternating runs. The second column also has the cheaper code.

| ms | before | after |
| --- | --- | --- |
| longest write | 807; 381; 406 | 232; 238; 308 |
| p99 | 575; 269; 272 | 153; 115; 169 |

Three generators ran at the same time against one gateway, each with 33 clients and 5,500 requests/s, most of them slow enough for a report.

| µs per request in the event loop; three runs | |
| --- | --- |
| before | 34.1; 40.0; 33.0 |
| with huge pages | 30.1; 35.2; 30.7 |
| and the cheaper code | 29.1; 32.6; 30.0 |

**The code gained 2 to 7%, where the profile had promised 15.** At full size, the median machine's three threads fell from about 0.8 cores to 0.62, on better hosts.

## Not done

| design | why not |
| --- | --- |
| A poll cycle of 3 ms instead of 1 | 19% cheaper in one run. But a thread with a backlog does not sleep, and every write would wait about 2 ms longer. |
| The JIT's default trap limits | 11% cheaper in one run, but [the first switchover](switchover-wait.md#at-the-peak) would discard the code that all 100 clients share. |
| Keep a stalled client from leaving its gateway | The two starved machines moved 1.4 and 3.6% of their writes, and the others about 1%. |
| Fewer pings, which are a fifth of a client's messages | A client would notice a slow gateway up to 80 ms later. |

The profile is flat from here on. Sockets and TLS are a third of it, and follow the [flushes](../docs/internals/gateways.md#pacing-and-credits).
