# Pacing the way back: leaders' responses, and the oldest write

## Problem

With gateways, an Active server had 40,300 to 48,000 packets/s at full size, against a target of 35,000. Three of the four hops were paced. A leader's
26 partitions commit at different times, more so since replicas are scattered, so most of its responses had a packet of their own. Two small
segments in a row also make Linux send a pure acknowledgement.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who is paced? | Only a connection that begins with a `ForwardingNotice`. | Every busy connection: callers with a fixed number of requests in flight would lose throughput. |
| One timer per gateway? | All flush at the multiples of the interval, so the owner thread wakes once. | Each at its own time: up to 4,000 more wake-ups a second. Not built. |
| In a switchover's pause? | Half the interval. | No interval, which was the first version. The connection between the sites has been idle, with a congestion window of 10 packets, or 17 as seen at full size under BBR. One packet more waits 70 ms. That is calculated; no trace has shown it. |
| Which answers does a gateway flush early? | The one to a client's oldest write, if it is 60 ms later than the mean. A delayed answer is then always younger than an open one, so the interval adds nothing to the longest wait. It saves at most 20 ms. | No interval after a role change: about 4,000 flushes of 25 µs, in the moment in which the gateway is busiest. A fixed age: under overload every answer would be late. |

## Results

Full size, one run each, on different shared machines. The second column has other changes too, of which fewer messages between busy servers also saves packets.
It had an interval of 10 ms between gateways and leaders.

| median Active server | `3f078564` | `e1ca57f3` |
| --- | --- | --- |
| packets/s | 40,300 | 36,400 |
| packets/s, the 90th percentile of the servers | 48,500 | 37,900 |
| cores of the I/O threads; of the gateway thread | 0.27; 0.51 | 0.20; 0.38 |
| cores that the host withheld | 0.61 | 0.23 |
| write p50; p99, ms | 88; 222 | 62; 158 |

**The guess of 10,000 fewer packets was right only for the healthy servers.** A starved machine had batched its responses already. The interval is now 12 ms. The next run had
33,700 packets/s, as calculated, at a p50 of 61 ms and a p99 of 126.

## Aligning the timers: not built

The estimate was 14 ms for nothing. A client could flush when its gateway's packet arrives, and the gateway could flush to the leaders just after those requests. The mean wait
in the gateway, from 40,000 random samples with two hops, two poll cycles of 1 ms and a burst of 3 ms:

| mean jitter of a hop | interval | unaligned | the best phase | the worst phase |
| --- | --- | --- | --- | --- |
| 0.2 ms | 10; 20 | 5; 10 | 2.1; 2.3 | 7.9; 17.8 |
| 1.5 ms, about that of the shared machines | 10; 20 | 5; 10 | 3.7; 5.0 | 6.5; 16.0 |
| 3 ms | 10; 20 | 5; 10 | 4.5; 7.1 | 5.6; 13.9 |

A request that just misses a flush waits a whole interval, so the phase would have to follow the jitter. For both directions, the gain is 2.6 ms on these machines, and 6 ms on quiet ones.
Aligning the leaders' rounds too needs one phase for the whole cluster. The better use is to double the interval between gateways and leaders at the same latency.

## The timeline of a held write

An east client, while west becomes Active. These are the medians of the 40 client machines' slowest writes in two of the switchovers on `e1ca57f3`, in ms after the old Active had the fence.
The machines' clocks agree within tens of milliseconds.

| step | first | second |
| --- | --- | --- |
| the write is due; the gateway redirects it, and it waits at the target's leader | 17 | 12 |
| that leader has the promotion | 212 | 232 |
| it has answered its backlog | 253 | 326 |
| the client has the answer | 408 | 462 |

No round trip is left to remove: the gateway fetches the leader's lease during the pause, and its credits last for over a second at an even load. The way back is 35 ms between the sites, and 100 to 120 ms more.
A healthy gateway works off the backlog in about 80 ms, at 70% of a core instead of 45%. In three of the five switchovers that were examined, half or more of the slowest writes came through one gateway, so the rest is probably the slowest of 40 machines.

## A gateway that is cut off from the Active

It held its clients for 2.5 s, because a connection counted as silent only after a ping at 1 s and two more ticks. `SilenceMonitor` pings one of the Active's servers every 100 ms, and all once that
one is late. Watching only connections with requests would not do: the client's spare is idle and cut off too, and would cost the same time again. The scenario's limit is 1 s again.

A later [trace](way-back.md) showed that most of that way back was the way there and the offsets of the clocks. It also has the designs that followed.
