# Loads and links after a switchover, and under overload

## The second peak

In 4 of 12 full-size switchovers, the longest wait was not the pause. It came 0.6 to 1.2 s after the fence, with 330 to 830 ms in `network`. Loads and links are held
for the whole catch-up, and all resumed 500 ms after the promotion, with several seconds of rows. `BulkThrottle` did not see that: it limits the bytes that wait in a partition,
and these queued in sockets and on the way to followers and to the Standby.

| option | result |
| --- | --- |
| A rate limit at the leader | Not built. It can only refuse rows that have already crossed the network, and each refusal resends a window. |
| Delayed acknowledgements | Not built. An acknowledgement must leave under the lease that was checked for it. |
| A window that follows the latency, as in LEDBAT | Not built. Applications alone raise the latency to over 100 ms at twice the load, and would starve the loads. |
| **The sender resumes at twice its own earlier rate** (`BulkRamp`) | Chosen. It needs no signal, and a load that ran at full speed is not slowed. The limit doubles every 10 s, and ends with the backlog. |

The earlier rate is not measured during a switchover or a ramp, or repeated switchovers would double it each time.

In the next full-size run, which had other changes too, the median client machine's longest wait came over 500 ms after the fence in 2 of 9 switchovers. One was the first switchover, with 955 ms behind one
overloaded server, and the other 415 ms. With a switchover every 10 s, the loads kept 199,600 of 200,000 rows/s, and the link all of its rate.
In the run after that, it was 1 of 10, with 395 ms, so a smaller second peak remains. A ramp that starts at the usual rate has not been tried.

## The windows in the pause

On starved hosts, the second peak was still the longest wait in three of five switchovers to the far cluster. Reading the code showed a further burst, inside the pause. Each new route resets a pipeline's
limit, so at the fence every load and link sent its whole window to the target's leaders. They held those rows among the applications' writes, validated them after the promotion, and refused them.

| change | why |
| --- | --- |
| During a switchover, a router sends one such write every 250 ms. | The leaders refuse all of them anyway. Sending none would depend on the push of the role record that ends the switchover. |
| The ramp starts at half the usual rate, and reaches 1.5 times that after 1.6 s. | A starved server looks healthy as a Standby, and needs a second or two as an Active before it sheds load. |

Neither was measured alone. In the next full-size run, the median client machine's longest wait followed the pause in 1 of 16 switchovers, with 625 ms behind one starved server that was passing on its leaderships.
The loads had 187,600 of 200,000 rows/s, against 187,400 before, with a switchover every 10 s.

## Overload

One server per cluster, with gateways forced on, on one or two cores of a machine whose other load moved the rates by a factor of two. Offered 1.2 to 2 times the maximum, a load kept 87 to 100% of its rate while
applications waited for seconds. Credits keep the queue in the clients, the gateway's sockets and the leader's inbox, and `BulkThrottle` looked only behind those. It now also yields after each 500 ms in which
applications' writes have waited 60 ms on average for the owner thread. At full size, the oldest write of a response waited 14 ms.

| change | result |
| --- | --- |
| Like CoDel, yield only if every write of 500 ms has waited 100 ms | It never triggered: over half of the writes waited less, at a mean of 139 ms. |
| The mean, from 60 ms on | **No gain by itself.** The queue was at the gateway, and the mean at the owner was 27 ms. The server got 1.7 requests per row: clients left the gateway, came back with their next tick, and sent everything again each time. |
| A client returns only to a gateway that answers its ping in time | See below. The newer client also had 25 minutes of unrelated commits. |

| one core, whose maximum was 35,600 writes/s at another time; 50,000 writes and 16,000 bulk rows offered; alternately | before | after |
| --- | --- | --- |
| writes/s | 32,100; 34,400; 27,200 | 44,700; 44,100; 37,400 |
| bulk rows/s, with the backlog of the warm-up | 19,800; 18,000; 18,200 | 9,200; 9,600; 17,400 |
| write p50, s | 4.6; 3.4; 5.6 | 0.5; 0.6; 2.1 |

Two seconds after an overloading process had ended, another client's p99 was 12 and 15 ms in two runs. If that process only stops sending, its own backlog prolongs the overload by several seconds.

**At full size, four times the load was about the maximum.** In one run, before the last of these changes, clients wrote 2.38 of 2.4 million rows/s, at a p50 of 121 ms and a p99 of 5.3 s, mostly the generator's own delay.
The loads yielded to 488,000 of 800,000 rows/s, the link kept its rate, and no write failed. A higher load, and the recovery afterwards, have not run there.

Loads do not yield to a saturated gateway thread, which helps only if the whole machine is short of CPU.

## The loader's window

One loader once got half of its rate beside idle servers. It was not throttled: it has 32 chunks in flight, and each waits for the slowest partition, which then took seconds. The window stays, because
a partition keeps only that many receipts. With gateways, four loaders kept 400,000 rows/s at twice the load. A single loader at that rate has not been measured since.
