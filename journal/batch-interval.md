# A batch interval that follows the owner's load

**Problem.** At full size the owner thread was 59% busy on the Active and 34% on the Standby, and twice the rows added only 10 points. A starved
server's owner gets about half a core, so the fixed part alone saturated it. [Rounds](commit-rounds.md) were 4 ms on every server, fast or slow, and each Raft
packet and fsync woke the thread. With replicas scattered over 12 peers, a round has six times the packets.

**The profile is flat.** On 3 + 3 servers with 64 partitions, the Active's owner had 25% in applying, 21% in receiving from peers, 12% in admission, 9% in sending,
8% in Raft's flush and 5% in ticks. No method had over 4%, and 95% of the Java samples were in optimized code. The hottest methods are the first ones to touch a replica's
objects after a wake-up, which points to cache misses; the machine has no hardware counters to confirm that. So the number of wake-ups and of visits to a replica matters, not any one method.

## Design

`OwnerPacer` measures the share of the wall time for which the owner is busy, and sets one interval, `24 ms * (share / 0.6)^3`, at most 24 ms. A longer interval lowers the share,
so the two settle. The wall clock is deliberate: it includes the time that a host withholds. Everything else follows that interval;
[the architecture](../docs/architecture.md#the-path-of-a-write) has the table. `PacingTrials` still ends all delays for callers that wait for each answer. It now counts bytes when they arrive,
because a message may hold many requests, and needs two winning windows, because a starved server has a burst after each stall.

## Each change by itself

A throwaway build switched its parameters every 4 s inside one run: 3 + 3 servers, 64 partitions, TLS, 20,000 writes/s from 6 clients. All processes shared 6 cores of a machine with a load
average of 75, so everything cost two to three times as much as on a quiet one. Compare only within the table. Each cell is the median of three phases, per server.

| setting | Active: owner, I/O loops, log, % of a core | its fsync thread's wake-ups, and TCP segments sent, per second | Standby: owner, log |
| --- | --- | --- | --- |
| rounds of 4 ms, shipping every 20 ms, as before | 40, 24, 11 | 947; 3,433 | 21, 5 |
| the same, and the owner sleeps for an eighth of a round | 44, 25, 11 | 1,190; 3,855 | 21, 5 |
| rounds of 12 ms | 35, 24, 8 | 814; 3,177 | 22, 5 |
| that, and the sleep | 35, 26, 8 | 783; 3,096 | 21, 5 |
| that, and shipping every 40 ms | 35, 25, 8 | 764; 3,049 | **17, 3** |
| that, I/O loops at 3 ms instead of 1, and followers that apply every 100 to 200 ms | 35, **18**, 8 | 759; **2,252** | 17, 3 |

- **The sleep gained nothing with two peers.** When events are sparser than the cycle, the loop sleeps and then waits for its sockets, which is two wake-ups for one.
  With Poisson events of rate r and a cycle c, sleeping saves wake-ups only if `r * c > 1`. The loop now sleeps only while its mean wait is under half a cycle.
- Later applying gained nothing, again, and was dropped.

## Two smaller faults

- Netty checks the loop's quantum of 2 ms only every 64 tasks, so 64 applies of 1 ms kept the loop from its sockets for 64 ms. `Loop.pollTask` now checks after each. Not measured alone.
- The threads that flush a backlog ran at nice 10, which is a tenth of a normal thread's share of a saturated core. They now have normal priority; the paced flush still yields. Not measured alone.
