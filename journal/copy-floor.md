# The floor of growth, and the throttle's constants

## Problem

[Copies](copy-cost.md) reached 84 to 173 MB/s per sender, and growth from 40 to 60 servers was extrapolated to 130 to 175 minutes, against an aim of 60.
**The questions for separate machines:** does the planner, the throttle or the link set that time, and does a smaller window lower the p99 at one rate?

## The floor

The 20 new servers must get a third of the 3,072 replicas: 1,024 copies of 29.3 GB, or **1.5 TB each**. The 40 old ones send half as much each, so the receivers bind.

| a receiver's limit | MB/s | **calculated** floor |
| --- | --- | --- |
| the aim | 417, and 208 per sender | 60 minutes |
| a link of 10 Gbit/s | 1,250 | 20 |
| these machines' disks: direct writes of 256 KiB | 800 to 1,200 | 21 to 31 |
| their tunnel: plain TCP from two or three idle senders | 220 to 470 | 53 to 114 |
| their tunnel under the applications' load, measured earlier | 169 | 148 |

**The earlier 130 to 175 minutes were too low.** They let a receiver take twice a sender's rate, which no run had shown.

## The planner

While the new servers had all the moves that they could take, the planner evened out the old ones, which passed those replicas on later. A server at or above the mean now gets nothing while an emptier one is busy.

| `PlacementModel.java`, a **model** | one zone | three zones | a zone per server, the default |
| --- | --- | --- | --- |
| copies before; 1,024 are needed | 1,214 | 1,220 | 1,251 |
| with that rule | 1,027 | 1,026 | 1,251 |
| and the mean of the whole cluster, if it has more than three zones | 1,027 | 1,026 | 1,028 |
| time in copies, before; now. The floor is 25.6. | 30.2; 28.9 | 29.6; 28.7 | 29.9; 28.6 |
| the same if a receiver is no faster than a sender. The floor is 51.2. | 53.1; 54.2 | 54.3; 54.3 | 56.3; 53.8 |

So it saves a sixth of the bytes, and **at most 4% of the time**. All 20 receivers were busy already, each with 8 copies, and all senders took part.

The first change did nothing on real servers, which is how the second was found: the model had only one and three zones. With a zone per server, "the mean of both zones" was that of the two servers.

A rebuild has only the dead server's 12 neighbors as senders, so its floor is 6.4 copies' time. It takes 7, and 9 with three zones, presumably because the two survivors of the largest set end last.
The 11 of earlier entries included scattering, which begins when every partition has its three replicas again.

## The throttle

Servers of 6 cores with their own disks and TLS, 60,000 writes and 6,000 look-ups a second with expiry, and 16 partitions of 650 MB. A patched build took its settings from the clock, in turns of 4 to 12 s.

| guess | measurement | verdict |
| --- | --- | --- |
| Noise sets the rate: three latencies, each sometimes too high. | Without copies, 7 to 15% of 4,500 intervals exceeded the tolerance. Replayed, that allows 309 to 441 MB/s. | Wrong. At 200 MB/s a receiver's write latency really rose from 9 to 15 ms. |
| Waiting for two or three such intervals helps. | The replay gives 428 to 529 MB/s. In a real addition, the limit fell below 100 MB/s as before. | not kept |
| A window of 1 or 2 MiB per receiver shortens the tunnel's queue. | Unthrottled, the p99 was 51 to 87 ms, against 55 and 92 with 8 MiB per copy. 4 to 10 s each. | no visible gain |
| A tolerance of 15% is too strict. | below | 15% stays |

| one receiver, 16 to 42 s each | its MB/s | write p50 | p99: median of the seconds; of all |
| --- | --- | --- | --- |
| copies paused | 1 | 19.6 | 32; 140 |
| 15% | 89 | 21.0 | 46; 110 |
| 30% | 109 | 22.1 | 35; 66 |
| 50% | 133 | 23.8 | 50; 105 |
| no throttle | 122 | 23.3 | 57; 109 |

The p50 follows the rate, and the hosts' stalls hide the p99. Without the throttle a receiver got no more, with its two copies at a time. The best that one reached was 206 to 254 MB/s, in its first seconds without replicas.
The copy's own threads took about 0.2 of a receiver's 6 cores in a profile of 15 s, and the tunnel's processes about one.

### From four to six servers

On six other machines, alternately, with partitions of 440 MB. The new build had the planner's changes, and the tolerance of 30% of `deb76f6c`. Rates count the time in which runs were sent.

| | 44710f27 | the new build |
| --- | --- | --- |
| copies; 16 are needed | 21, 20, 20 | 16, 16, 16 |
| seconds | 54, 56, 50 | 49, 43, 42 |
| MB/s per sender | 85, 75, 78 | 106, 87, 96 |
| MB/s per receiver | 83, 90, 104 | 120, 117, 131 |
| write p99 in ms | 80, 75, 50 | 109, 86, 97 |
| in the 8 s afterwards | 86, 47, 35 | 131, 33, 52 |

The fewer copies are the planner's, and the rates presumably the tolerance's. The seconds were not separated. The p99 already missed its aim, and writes are the main job, so the tolerance went back to 15%.

### The long tail

In the first cluster, three copies took 55 to 106 s, against 5 to 20 for most. All came from one machine, whose host withheld up to 42% of its CPU and whose tunnel lost packets. One ran at 4 MB/s, far below the throttle's floor. Plain TCP got 50 to 78 MB/s from it.
Nothing gives a slow copy to another sender, because the runs of two replicas differ and it would begin again.

## Against 39e52b9

`HEAP=1g benchmarks/replica-copies 1 1000` on a tmpfs, alternately. All processes shared three cores of a busy machine, so the CPU binds both builds. Rows of 8 KiB favor the old copy, which cost per row.

| | 39e52b9 | the new build |
| --- | --- | --- |
| drain; addition, MB/s by the wall clock | 53, 47, 65; 27, 43, 39 | 52, 50, 55; 35, 36, 44 |
| write p99 in the drain, ms | 614, 443, 397 | 96, 385, 118 |
| in the addition | 213, 103, 94 | 43, 83, 56 |
| between them | 21, 21, 12 | 20, 19, 16 |

## The steady state, with a rebuild and a switchover

Five servers of 6 cores per cluster, 70 ms apart, with TLS and the new build. `deploy.py bench --switchover-every 50s HOST --ttl 180s --warmup 190s --duration 70s` offered the load of five full-size servers:
75,000 client, 25,000 bulk and 12,500 inbound rows and 7,500 look-ups a second. Each server had 4.2 GB of runs, more than half of them in a table without expiry. One run.

One Active server was killed after the warm-up, and its disk deleted. The rebuild began 23 s later, and the switchover 1 s after that.

| | |
| --- | --- |
| the rebuild: 81 copies, 4.2 GB | half after 16 s, 90% after 25, the last after 34; 75 to 125 MB/s per sender. Copies of 50 MB spend about half of their time waiting for a flush. |
| the switchover | refused writes for 221 ms; the longest waited 486 |
| client writes: p50, p99, longest | 95, 185, 492 ms. For the last 43 s the clients were 70 ms from the Active. |
| checked | 19.1 million writes, which include all of the measured 70 s: **none failed or was lost, and no read was wrong** |
| not checked by the final scan | 9.3 million writes of the warm-up, which had expired |

`verify` then found the replicas of the table without expiry equal.

## Extrapolated to 2.25 TB per server

| with the default throttle | measured MB/s | time | aim |
| --- | --- | --- | --- |
| a rebuild | 75 to 117 per sender | 29 to 46 minutes | 30: **met only at the best rate** |
| with three zones | the same | 38 to 59 minutes | **missed** |
| growth from 40 to 60 servers | 83 to 104 per receiver | 255 to 320 minutes | 60: **missed** |

These receivers had two copies at a time and not eight, and took leaderships within seconds. At their best rate, growth would take 105 to 130 minutes.

## What remains

- Measure one receiver with eight copies of many GB, on a real network. No run has shown 417 MB/s into a server. It decrypts on one thread and writes on one.
- A new server measures its baseline in a gap between copies, when it leads few partitions. Its growing load then looks like their cost, although it is the fastest server. It could compare with its senders' latency instead.
- Run `benchmarks/replica-copies 4 60000` on a quiet machine of 32 cores. The present copies have no figure there with their throttle.
- Give a copy that is far slower than its receiver's others to another sender.
- A rebuild with three zones would gain up to 29% from sets of equal size.
