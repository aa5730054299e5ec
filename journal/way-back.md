# The way to the leader and back, in a switchover

**Problem.** At full size, the leaders had answered their backlog 267 ms after the fence, but the median client machine's longest wait was 414. The guess was that a gateway needs 100 ms
for the answers to a whole pause. **That was wrong.** A gateway and its clients need under 10 ms.

## The model

`benchmarks/GatewayModel.java` runs one real gateway with 100 real clients, TLS and 16,500 writes/s, against 80 leaders that only delay their answers. All answers to a pause of 200 ms arrive at once.
On five cores of a shared machine, the longest wait was 41 to 49 ms above its floor. Of that, 31 are the two intervals on the way *to* the leader.

```sh
baton certs init && baton certs issue model --host=127.0.0.1 --grant=pair:server
java -XX:+UseShenandoahGC -Xms3g -cp 'RELEASE/lib/*' benchmarks/GatewayModel.java certs/model 9
```

| median of nine switchovers; three alternating runs | `bda825a6` | `847d319a` |
| --- | --- | --- |
| longest wait above its floor, ms | 49; 47; 41 | 27; 26; 28 |
| p50 above its floor, ms | 32.4; 30.8; 32.2 | 30.3; 30.7; 30.5 |
| gateway thread, µs per write | 17.8; 13.6; 16.6 | 17.7; 17.1; 16.2 |

The second column flushed the held writes' answers at once, which was taken back below. Two runs after that had 25 and 30. The gateway thread got no measurably cheaper; about 60% of it is sockets and TLS.

## The trace

The commit "Trace the hops of slow writes" stamps the wall time into a slow write's response at each hop. The machines' clocks differed by up to 150 ms, which explains much of the
supposed way back. The offsets were estimated from the fastest messages in both directions. These are medians in ms, of the slowest write in each 100 ms of each client machine, if it was held for over 150.
Run 1 is `bda825a6`, on starved hosts. Run 2 has better hosts, the changes below, and other changes to the pause.

| hop | run 1: to the near cluster; to the far one | run 2 | an ordinary write in run 2, near cluster |
| --- | --- | --- | --- |
| client to gateway, with its batch | 18; 23 | 16; 14 | 12 |
| gateway to leader, with its batch | 21; 45 | 23; 49 | 9 |
| the leader's queue | 58; 79 | 19; 18 | 7 |
| held | 274; 238 | 208; 194 | |
| commit | 120; 74 | 71; 57 | 10 |
| the leader's batch of responses | 15; 19 | 6; 2 | 3 |
| its I/O thread | 7; 8 | 6; 5 | 1 |
| leader to gateway | 24; 57 | 16; 47 | 3 |
| in the gateway, with its lease check and batch | 2; 1 | 1; 1 | 9 |
| gateway to client | 5; 3 | 5; 3 | 3 |

In most switchovers, nearly all client machines had their longest wait at one **leader**, through many gateways.

## Changes

| change | why | its own gain |
| --- | --- | --- |
| [Loads and links stay out of the pause](bulk-ramp.md#the-windows-in-the-pause) | They sent seconds of rows to the target's leaders at the fence. | Not measured alone. |
| Shorter intervals from the last round of markers to the fence (`FenceNotice`) | A write that just misses the fence waits from its creation. | 10 ms in the model: 41 against 31, one run each. Halving the clients' interval costs about 3,500 packets/s for that time. |
| **Doubled intervals from the fence until 100 ms after the promotion** | Those writes have time to spare, and their packets take CPU from the commits of the pause. | Alternating within run 2, eight switchovers each: the promotion came after 205 ms on average instead of 244, and the average machine's longest write took 408 instead of 474. |
| A leader flushes held writes' answers at the end of its loop's iteration, if it has not flushed for an interval | Its timer waited behind the backlog's tasks. | At most the 10 to 15 ms between the runs above. |
| 9 ms between gateways and leaders instead of 12 | It spends the packets that one Raft connection per pair of servers has saved. | 3 ms by calculation, 1.5 in the model. Run 2 had 34,700 packets/s, and a p50 of 62 where the control had 47. |

## What lost

| design | result |
| --- | --- |
| **A leader sends each answer to one of its oldest held writes at once.** | A healthy leader commits its partitions in dozens of iterations, so a gateway got more packets than the congestion window of 18 allows. In six of eight switchovers to the far cluster, 15 to 69% of the sampled answers took over 70 ms instead of 35. |
| **A client sends the writes that are open at the fence through its spare gateway too.** | Alternating within run 2: 425 ms against 456 for the average machine, but it was better in only three of the eight pairs, and most of the difference came from two switchovers with a starved leader. In run 1, removing every delay at a gateway or behind it would have cut the six worst waits by 0, 5, 12, 26, 101 and 231 ms. After 94% of the clients' own moves in a pause, the first gateway still answered first. The code is in the commit "Alternate the pause's intervals, and hedge through the spare gateway" (`963f6b0e`), which the next one reverts. |
| Spend the packets on the clients' interval, 14 ms instead of 19 | It would gain 5 ms, and add a third to the packets of the [client machines](generator-cost.md), whose own delay decides on starved hosts. Not run. |

**The p50 target of 50 ms is missed.** Of 61 ms, the four batches take 26, the leader 17 and the four hops through the tunnels about 15. Reaching it needs about 14,000 more packets a second, by calculation.

## A server that is cut off

Its 0.6 to 1.4 s showed as `network`, under the gateway's name, but the writes only waited there for the takeover. In the simulator, with seven servers, the longest wait is 163 to 183 ms.
In the run with 612 ms, the two followers suspected the leader after about 230 and 380 ms. In the run with 1,419, the successor was itself starved: it was elected after 650 ms, and then needed 550.
The gateway is unchanged.

## Next

- Repeat the trace, to confirm that answers to the far cluster no longer wait for the congestion window.
- Try a factor of three in the pause. It removes another sixth of the packets, but a write that follows the fence then reaches a far leader after up to 160 ms.
- Writes that wait 500 ms outside a pause spend 250 to 360 of them in the gateway, over two to six attempts, while a starved leader passes on its partitions.
