# Gateways: four connections per client, and batches that grow with the load

[The manual](../docs/internals/gateways.md) has the rules. This entry has the reasons and the measurements.

## Problem

On 40 + 40 servers, each of 4,000 clients had 80 connections with four writes a second on each. Nothing was ever batched. A server handled 61,000 to
88,000 packets a second, the write p99 was 3.3 s, a write waited 5 to 25 s in a switchover, and writes failed at 1.5 times the load.

A control program without TLS, disk or storage showed what the machines allow. Directly, it needed 50,000 packets/s per server for 660,000 requests/s, and
collapsed at 1.3 million. With one gateway per client, flushes every 20, 10 and 4 ms (client, gateway, leader), and avoidance of slow servers, it carried 2 million
with 23,000 packets/s, at a p50 of 47 ms and a p99 of 85 to 442. On 3 + 3 servers, an unpaced gateway had only raised the p50 from 9 to 17 ms, so small clusters stay direct.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Which thread? | Its own. The socket moves there after its preface, and the gateway is a client of all servers. | The owner thread: it is the scarce one, and each request would wait for two more of its rounds. One gateway per I/O thread: as many times the connections to the leaders. Neither was built. |
| Who holds writes in the pause? | The target's leader, as for direct producers. The gateway redirects from the fence on. | The gateway: the backlog would start across the sites only after the promotion had reached it. |
| What does a refusal cause? | The gateway sends all unanswered writes of the partition again, in order. | A stateless gateway: a redirected write overtakes its refused predecessor, is refused as a gap after the promotion, and costs a further round trip between the sites. It would be the longest wait. Nor would it move requests away from a frozen leader. |
| When may an acknowledgement pass? | Under a copy of the sender's lease, dated from before the question for it. | The gateway's own lease: a failover does not wait for the Standby's leases, which the old Active's grantors keep renewing. A field in each response: it dates from before the write, so a write that took 4 s could never be acknowledged. |
| When is a gateway slow? | When the spare answers a ping while the gateway's own is overdue. | A timeout alone: a stall of the client, or an overload of all servers, would move every client and repeat its requests. The latency of requests: it measures the leaders. |
| Which cluster's gateway? | The near one. | Always the Active's: all clients would move in the switchover, and notice a slow gateway 70 ms later. |
| Which interval? | `connections × (1/budget − 1/rate)`, from 0 to a limit. | A fixed one: it delays an idle pair. A part of the observed latency: it says nothing about packets. |

`Relay`, the hedges and the paced pushes of `LeaderFeed` stay. Clients of small clusters need them, and a gateway uses the first two to bypass its own stalled connection to a leader.

## Results on one machine

`benchmarks/request-path`: 8 + 8 servers with TLS, 256 partitions and 800 clients, at the full-size load per server, on 32 virtual cores that ran nothing else. That load nearly
saturates the machine, and the generator shares it. Each cell is one phase of 10 or 24 s, and the paths alternated on one deployment, for which the client's path was
patched to follow an environment variable. Two sessions ran. The second had the credits, the warm-up, and a shorter batch interval in the servers. These are single runs.

| first; second session | direct | gateways |
| --- | --- | --- |
| connections per Active server | 952; 964 | 355; 366 |
| packets/s per Active server | 42,700; 47,900 | 22,600; 30,600 |
| write p50, ms | 37; 35 | 49; 37 |
| write p99, ms | 187; 386 | 105; 83 |
| % of a core: I/O threads + gateway thread | 59; 60 | 18 + 48; 22 + 47 |
| % of a core: owner thread | 41; 43 | 43; 45 |
| µs per row: servers | 79; 83 | 82; 82 |
| µs per row: generator | 44; 42 | 33; 31 |
| longest wait in five switchovers, first session | 671, 728, 630, 716, 557 | 1,038, 628, 361, 483, 395 |
| second session | 1,131, 684, 536, 409, 685 | 986, 722, 390, 505, 406 |
| with two servers per cluster starved, first session | 650, 750, 719, 833, 584 | 1,349, 541, 562, 835, 338 |
| second session | 768, 487, 501, 727, 1,042 | 412, 513, 373, 536, 231 |
| write p50 on an idle pair, second session | 2.0 | 2.3 |

- With switchovers, the gateway phases ran first, so they include each deployment's first switchover. In most of the longest waits, the generator's own delay was the largest or second largest part.
- At twice the load, the machine was saturated: 69% of the client writes were sent in time, none failed, the load kept 96% of its rate, the packets fell to 19,200, and the gateway thread used 43%.
  That shows level packets, but not the capacity of separate machines. The credits' own gain is not measured.
- The first phase of each session had a p50 of 2 and 5 s after 35 to 40 s of warm-up. In the second it was all inside the generator. No direct phase ran first, so whether gateways lengthen a cold start is not known.

**A timer or one batch in flight.** With the client flushing only when nothing was in flight, or with a ping, the first session gave 23,300 packets/s, a p50 of 47 and a p99 of 94, against 22,600, 49 and 105. That is
no difference. The timer stays, because one slow partition would otherwise hold back a client's other writes. It takes one rule from the alternative: with nothing in flight, send at once.

**Where the gateway's time goes.** In a profile of one gateway with 100 clients and 13,200 requests/s, on a busy machine, writing to the sockets with TLS was 38%, and reading them 21%. Handling
the requests and responses was 14%. The cost therefore follows the flushes, which the budgets fix.

## At full size

One run of the first version, on 40 + 40 virtual machines: about 30,000 packets/s on the sockets of the one server that was sampled, and no lost write in ten switchovers.
The gateway thread used 0.51 cores. **The p50 was 115 ms, against the control's 47, and misses the target of 50.**

| part of the p50 | ms | source |
| --- | --- | --- |
| in the leader: its round, and the quorum | 45 | measured means; the batch interval has been shortened since |
| pacing: half of 19, 10 and 19 ms | 24 | calculated |
| four hops through the machines' tunnels, the loops' poll cycles, and queueing in a generator thread that was 82% busy | about 45 | the remainder |

A third of that thread's Java samples were the generator's search for parcel ids, which no longer allocates.

A second run, with that change and the shorter batch interval, had a p50 of 71 ms and a p99 of 177. The longest wait in ten switchovers had a median of 690 ms and a worst of 1,386.
With scattered replicas, a server had 48,000 packets/s. All of these miss their targets.

Pacing is the price of the packets: three independent timers each cost half an interval. Halving the clients' interval would save 10 ms, and add about 10,000 packets/s. Aligning the
three timers with the leaders' rounds could save up to 14 ms for nothing, but needs a common phase and concentrates the work. Neither was tried. [A later estimate](response-pacing.md#aligning-the-timers-not-built) is 3 to 6 ms.

## What failed

- **Clients that hedge through their spare gateway.** The idle spare has no interval to wait for, so its duplicate often won, and was refunded. With all disks slowed by 100 ms,
  the simulator's client sent 5 to 7% of its writes twice, against a budget of 2%. For a gateway that was cut off from the Active, the budget was gone when it was needed, and writes still waited 2 s.
  Now the gateway hedges its oldest write per partition, once for all of its clients.
- **Pings every 10 s on idle connections.** A gateway that was cut off from the Active took 4.5 to 6.2 s to say so. It pings every second.
- **A probe timeout that doubled with each move and halved every 2 s.** In the first session, a starved gateway held a write for 548 ms after another had held it for 484. The cause is inferred.
  The timeout now returns to 20 ms half a second after a move. It must still double: on a slow link the ping waits behind the client's own requests, which follow each move.
- **A majority as the test of a gateway's health.** With all scenario clients on gateways, `isolatedMajorityCommitsNothingOnceItIsReplaced` never ended: the gateway was part of a majority that had missed a recovery.
  A client now retries a failed partition through each of its gateways in turn. At first one success ended that, so look-ups sent the waiting writes back to the failed gateway, and one waited 6.2 s. The choice now lasts 3 s.

## Checks

The clients of odd random seeds use gateways, half of which pace at a few requests a second and give 32 credits. `-Dbatondb.simulation.pathChoice=GATEWAYS` does the same for the scenarios' workloads.

| patch | caught by |
| --- | --- |
| `gateway-ignores-lease` | `pausedGatewayPassesOnNoAcknowledgementOfALostWrite`, through `GatewayCheck`; not by 60 seeds |
| `gateway-crosses-loss` | `gatewayContinuesAWriteAcrossASwitchoverButNotAcrossALoss`; not by 60 seeds |
| `gateway-hides-attempt` | the random seeds, such as 17 and 31: a refused write is committed |

## Not solved

A load that gets half of its rate beside idle cores is, from reading the code, not throttled: it has 32 chunks in flight, and each waits for the slowest of all partitions. With gateways, loads kept their rates at full size.
