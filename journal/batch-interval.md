# A batch interval that follows the owner's load

**Problem.** At full size the owner thread was 59% busy on the Active and 34% on the Standby, and twice the rows added only 10 points. A starved
server's owner gets about half a core, so the fixed part alone saturated it. [Rounds](commit-rounds.md) were 4 ms on every server, fast or slow, and each Raft
packet and fsync woke the thread. With replicas scattered over 12 peers, a round has six times the packets.

**The profile is flat.** On 3 + 3 servers with 64 partitions, the Active's owner had 25% in applying, 21% in receiving from peers, 12% in admission, 9% in sending,
8% in Raft's flush and 5% in ticks. No method had over 4%, and 95% of the Java samples were in optimized code. The hottest methods are the first ones to touch a replica's
objects after a wake-up, which points to cache misses; the machine has no hardware counters to confirm that. So the number of wake-ups and of visits to a replica matters, not any one method.

## Design

`OwnerPacer` measures the share of the wall time for which the owner is busy, and sets one interval, `24 ms * (share / 0.7)^3`, at most 24 ms. A longer interval lowers the share,
so the two settle. The wall clock is deliberate: it includes the time that a host withholds. Everything else follows that interval;
[the architecture](../docs/internals/architecture.md#the-path-of-a-write) has the table. `PacingTrials` still ends all delays for callers that wait for each answer. It now counts bytes when they arrive,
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

## The rule for the interval

`benchmarks/starved-servers --server-count 3 --partitions 64 --starved-count 0`: the slice's load from 300 clients, on 14 cores of a quiet machine while a second pair ran on the others.
One run each. The two halves are different machines and base commits, and only the second has huge pages.

| rule | Active: owner, % of a core; its wake-ups; the log thread's, per second | Standby's owner | server CPU per row, µs | write p50, p99, ms |
| --- | --- | --- | --- | --- |
| 4 ms, as before | 53; 907; 1,781 | 21 | 89 | 11, 53 |
| linear: `50 ms * (share - 0.1)`, with I/O loops at a quarter | 42; 459; 928 | 20 | 77 | **26**, 57 |
| the same linear rule | 36 | 17 | 73 | 19, 40 |
| cubic, with its maximum at 0.6 and I/O loops at an eighth | 41 | 16 | 74 | **10, 19** |

**The linear rule was wrong.** It paid 9 ms of latency for 5 points of a thread that had capacity to spare, and for no CPU per row. A server needs large batches only once it is short of time.
With the linear rule, a run at 40 + 40 servers had owners at 44% and 26%, against 59% and 34% in an earlier run on other hosts, and its slowest write of each response waited 19 ms for the owner.
The maximum was then moved from 0.6 to 0.7 to shorten that wait, which was not measured alone.

With two of eight servers starved and ten switchovers, the old code fell behind for the whole run (write p50 9.8 s, 120,000 requests unsent) and the linear rule did not (96 ms, none). That is one run each,
and the old one had more steal.

[The slice's figures](slice-runs.md#gateways-commit-against-the-release-on-one-machine) compare the release with all changes of this period, alternately: 87 to 95 µs per row before and 79 to 82 after, with no loss for callers that wait.

## What is left

**The targets of 30% and 12% are missed.** The guess that most of the rest was fixed no longer holds. At 40 + 40, applying rows has 40% of either owner's Java samples, admission and encoding 20% of the Active's,
and ticks 6 and 11%. Every server applies three times the rows that it leads, at about 1.5 µs each, so the next step is to apply followers' rows on another thread.

| not built | why |
| --- | --- |
| Heartbeats to distant servers every 400 ms instead of 200 | It would save about 500 of a server's 30,000 packets a second, by count, and halve the margin of the liveness timeout. |
| Idle Raft groups without heartbeats | Appends already replace them under load, and they share packets with each other. |
| A binary status report | `bench` polls five times a second, which has 4 to 6% of the Standby owner's samples and makes one server decode 80 reports. Polls now stay out of the pause. |

Keepalives on connections that carry messages were removed: 180 packets a second in each direction at 40 + 40, by count.

## Two smaller faults

- Netty checks the loop's quantum of 2 ms only every 64 tasks, so 64 applies of 1 ms kept the loop from its sockets for 64 ms. `Loop.pollTask` now checks after each. Not measured alone.
- The threads that flush a backlog ran at nice 10, which is a tenth of a normal thread's share of a saturated core. They now have normal priority; the paced flush still yields. Not measured alone.
