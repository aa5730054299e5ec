# The owner thread's cost with twelve neighbors

**Problem.** At full size the owner thread took 0.47 cores on the Active and 0.32 on the Standby, against targets of 0.30 and 0.12. In the leader, a write waited 14 ms for its round and 18 for a follower.

## Where the time goes

CPU profiles of two servers per cluster at 40 + 40, on `3f078564`, in percent of the owner's samples. They include native and kernel frames. An earlier profile of Java frames alone had put applying at 40%.

| | Active | Standby |
| --- | --- | --- |
| sockets, TLS, framing and wake-ups | 27 | 45 |
| applying, for leaders and followers, with zstd | 21 | 23 |
| admission, encoding, responses and look-ups | 22 | |
| Raft and the hand-off to the log | 13 | 11 |
| ticks, maintenance and checkpoints | 6 | 7 |
| status reports | 5 | 5 |
| other | 6 | 9 |

No Java method has 3%. Code that runs once after a wake-up is cold: a message between servers costs its two owners about 70 µs, and applying a row twice what it costs in a loop.

## Changes

The counts are from 3 + 3 servers with 16 partitions and 18% of the load, which gives a neighbor and a partition about the rates of the full size. The interval was fixed at 12 ms, and the
changes were switched inside the run. Five shared cores could not carry a cluster with twelve neighbors, so **most changes have no CPU figure of their own**.

| change | its own effect |
| --- | --- |
| A busy leader ships every 100 ms instead of 40, and appends that far apart replace the Standby's heartbeats. | The Standby's Raft packets per neighbor: 45 to 24 a second. By count, the first half alone would have gained nothing: heartbeats and announcements replace the appends. **A failover loses 30 ms more on average.** |
| The acknowledgement of an append confirms the round's strong reads, unless the follower has three appends outstanding. | At most a third of the Active's Raft packets, by count. A read waits for one more fsync. |
| The interval is at least 1 ms per neighbor. | None by itself. Without it, the pacer would spend each gain on more rounds. |
| Followers of a busy server apply every 75 to 150 ms. | **Nothing, for the third time:** applying had 20% of the Active's samples before and after. It is in `e1ca57f3`, and was removed again. |
| No capturing lambda per request or log write | Their allocation: 4.8 to 2.7% of the Active's samples, with the transport's part of that work. |
| Keepalives between servers every second instead of twice | 1.6 to 1.1% of the Standby's samples |
| ASCII text is checked eight bytes at a time. | 16.0 to 8.3 ns per field, in a loop |
| Status reports are decoded and evaluated on another thread, from 4 KiB and 256 partitions on. | By estimate from the profiles, a poll had cost its collector's owner 35 to 100 ms. Two Standby owners, probably the polled ones, had 0.48 cores against a median of 0.29. |
| A catch-up ships every 20 ms instead of 2, and the pause packs no cursors and starts no timed checkpoint. | Packing had 5% of the samples in the pause. Not measured alone. |

At full size, one run each on different machines. The later ones also have the gateways' and the leader policy's changes. Only the last has the status change.

| | `3f078564` | `e1ca57f3` | `f3095470` |
| --- | --- | --- | --- |
| owner thread, cores: Active; Standby | 0.47; 0.32 | 0.42; 0.23 | 0.44; 0.24 |
| a write's wait in the leader, ms: for its round; for a follower | 14.2; 17.8 | 11.4; 8.6 | 11.4; 7.8 |
| write p50; p99, ms | 88; 222 | 62; 158 | 61; 126 |
| packets/s: Active; Standby | 40,300; 7,600 | 36,400; 6,700 | 33,700; 6,200 |
| server CPU per row of any path, µs | 105 | 85; at twice the load 54 | 88 |
| cores that the median Active host withheld | 0.61 | 0.23 | 0.19 |

The hosts of the first run were worse, so part of each gain is theirs. At four times the load, the owners of `f3095470` took 0.73 and 0.34 cores, and the generators did not keep up.

## The poll cycle

The profile stayed flat, and waits for memory: each wake-up runs cold code. So the length of the owner's poll cycle was switched every 2 s inside one run, which makes a busy machine's noise equal for all
variants. That was with 5 + 5 servers, 64 partitions and TLS on four cores, for about a minute. The figures are per server.

| cycle on the Standby, at 5,000 writes/s | owner, ms/s | wake-ups/s | log writer, ms/s |
| --- | --- | --- | --- |
| 4 ms, or none below 10% (before) | 80 | 392 | 15 |
| 10 ms | 72 | 191 | 13 |
| 25 ms, which any task ends after 4 | 67 | 250 | 12 |
| 25 ms | **58** | 118 | 10 |

The Standby now sleeps for 20 ms. Stream records, the log's callbacks and polls wait for the cycle. Other requests and tasks end it after 4 ms, so stale reads, copies and backups keep their speed.
A switchover or a dry run ends the long cycle. By calculation, the reported lag rises by about 45 ms, but a failover loses no more, because the records have arrived.
At full size, with [shared connections](shared-connections.md), the Standby's owner took **0.16 cores instead of 0.24 to 0.26**, and the median lag was 272 ms instead of 285. The Active's took 0.41. Those are single runs on different hosts.

| cycle on the Active, at 8,000 writes/s and a fixed interval of 12 ms | owner, ms/s | wake-ups/s | log writer, ms/s |
| --- | --- | --- | --- |
| **1.5 ms (kept)** | 128 | 762 | 33 |
| 3 ms | 115 | 448 | 30 |
| 4 ms | 109 | 369 | 28 |
| 6 ms | 107 | 332 | 26 |

3 ms would save a tenth, and add about 2 ms to each commit by calculation. A saturated owner does not sleep, so a starved server would gain nothing. `OwnerPacer.getCycleNanos` sets it.

## What stands in the way

**The targets are missed.** The runs at the full load and at twice that fit this model of the Active's owner, which is an estimate: 0.07 cores for timers, 0.18 for the rows, and 2.5 ms for each of 77 rounds a second.
So 0.30 needs about 20 rounds a second, which adds 18 ms to every write. A starved server already takes the longest interval.

| not built | why |
| --- | --- |
| Appends to the third replica less often | It saves a third of a round, as a 50% longer interval does for 3 ms. But a commit would wait for one chosen follower instead of the faster of two, and several hosts are always starved. |
| Applying followers' rows on another thread | Decoding and the write buffer can move, which is about 7% of the Active's samples and 13% of the Standby's. The cursors cannot: checkpoints, reads and a takeover use them. The total CPU would rise. |
| `TCP_QUICKACK` off | A small congestion window would stall a commit for 40 ms. |
| Heartbeats to distant servers every 400 ms | An estimated 0.01 cores, for half the margin of the liveness timeout. |
| One message for the heartbeats or acknowledgements of all groups | They already share a packet, and encoding them has under 2%. |

**Next:** status reports are still 3% of the Active's samples and 5% of the Standby's, and ticks 5% and 8%, because both visit every replica. Applying is 20%, mostly cache misses.

## A third of the load, and two more attempts

One set of machines ran `44710f27` at a third of the full load and at the full load, once each. A line through the two gives the last two columns.

| owner thread, cores | a third | the full load | fixed | for the rows | target |
| --- | --- | --- | --- | --- | --- |
| Active | 0.34 | 0.45 | 0.28 | 0.17 | 0.30 |
| Standby | 0.12 | 0.18 | 0.09 | 0.09 | 0.12 |

At a third of the load, the Active's owner spent 32% on sockets, TLS, framing and wake-ups, without its handlers. It spent 19% on applying, 13% on Raft and the log, 9% on requests and 6% on ticks.
The Standby's had 40% on sockets, 17% on applying, 14% on ticks and 4% on `bench`'s status polls. **The Active's fixed part alone is nearly the target,** and follows the rounds, which the write latency forbids to prolong.

Two changes were measured inside one pair, whose three servers per cluster ran three variants. Each variant ran on each server once, so each cell has three runs, in the same order. The pair had 32 partitions, TLS,
7,500 writes, 2,500 bulk rows and 750 look-ups a second on even keys, and four cores. Figures are in ms/s per server, after 110 s of load.

| variant | the Active's owner | the Standby's owner | all threads of both, mean |
| --- | --- | --- | --- |
| before | 263, 267, 273 | 84, 85, 82 | 781 |
| no capturing lambda per record, and lists that need not grow (kept) | 258, 266, 279 | 82, 82, 83 | 772 |
| that, and `-XX:PerMethodTrapLimit=1` | 258, 255, 254 | 80, 84, 82 | 767 |

- **The first change gains at most 1%, which is within the noise.** Its targets had about 3% of the samples at full size. It is kept because it adds no complexity.
- **The trap limit costs the Active's owner 4%, and a server under 1%.** [The earlier 14%](first-switchover.md#not-built) was noise. The limit stays at 0, for the first switchover.
- **The compiler is a tenth of the CPU per row in a short run.** The [89 µs](full-size-way-back.md) were measured from 20 s after the first load, while C2 took 0.13 cores on an Active server and 0.09 on a Standby.
  Four minutes later, the same processes took 67.1 cores for 900,000 rows a second, which is 75 µs, with faults injected. The target of 65 is still missed.

**Next.** Only fewer rounds or fewer messages per round can reach the targets. Moving the RAFT sockets to the I/O threads would take about 0.1 cores from the Active's owner, by the profile, but adds two hand-offs to each commit and saves no CPU.
On the Standby, probes and heartbeats are most of the messages, by count, so longer intervals outside a role change are the next thing to try.

## Look-ups

Strong look-ups had 0.8 times PostgreSQL's rate. **The benchmark was the limit:** four generator threads check about 50,000 look-ups a second each, while the servers used 3 of the 16 cores.
With ten threads, `3f078564` reached 413,000 to 455,000 a second and `2ba38cbe` 437,000 to 445,000, so no code change gained anything. That is [2.4 times PostgreSQL](earlier-peers.md#look-ups-at-their-highest-rate) on the same machine,
at 60 times its median latency. Of a server's 12 µs, the row store has about half, mostly to read and decompress a block, and the owner a quarter.
