# Commit rounds

## Problem

The slice (3 + 3 servers of 8 cores, 64 partitions, TLS, 4,000 clients, 67,500 rows/s) cost 113 µs of server CPU per row, against a
target of 55. The owner, log and codec threads had 66 of them. A partition gets 0.7 client writes per millisecond, so with a loop cycle
of 1 ms nearly every write was a Raft entry of its own, and an Active server synced its log 1,200 times a second.

## Roofline

| bare program, on the shared development machine | result | per row, six replicas |
| --- | --- | --- |
| direct write and `fdatasync` of 64 KiB, 250 per second | 212, 172, 195 µs of CPU | 4.3 µs |
| the same bytes as 1,000 writes of 16 KiB | 128, 122, 129 µs | 11.2 µs |
| decoding and applying records of 3 rows, with 4,000 cursors in each of 64 partitions | 0.50 to 0.55 µs per row | 3.2 µs |
| zstd, [measured earlier](disk-bandwidth.md) | 0.8 µs once, 0.3 µs five times | 2.3 µs |

A sync costs about 105 µs plus 1.4 µs per KiB. `O_DSYNC` saved at most 9% and was not adopted. The sum is about 10 µs, without
admission, responses, the write buffer and the peers' sockets.

## Method

The hosts withheld up to 4 of a server's 8 cores at times, so separate runs differed by more than most changes. A throwaway build
therefore switched its parameters every 2 s, on all machines together, inside one run. The figures are medians of those phases, with
their range. They omit flushes, collections and the JIT compiler, which add 10 to 20 µs. Compare only within a table.

## Each change by itself

Three phases each.

| change | µs per row | where |
| --- | --- | --- |
| none | 107 (107-117) | |
| The inbox delivers every 4 ms, and the owner loop is not paced | 104 (97-112) | |
| Followers apply every 25 to 50 ms | 106 (99-107) | owners 46.7 to 42.8 |
| Leaders ship every 20 ms instead of 5 | 98 (98-100) | the Standby 31.8 to 20.7 |
| A leader reuses its batches; hand-offs from 16 KiB, compression from 4 KiB | 98 (97-106) | codec threads 5.7 to 0.3 |
| The writes of one flush reach the log's thread together | 105 (93-107) | 1,200 to 700 syncs per second |
| **all five** | **87 (87-88)** | 560 syncs per second on the Active, 190 on the Standby |
| all but the rounds | 89 (81-94) | |

Raft messages, stream records and completed syncs wait for no cycle, so a fence and an activation do not either. A role record ships at
once, and rows after 2 ms during a role change or a backlog. A follower applies before it serves a request, and when it has no leader.
The price of the ship interval is 7.5 ms more lag on average, which a failover can lose.

On a second set of machines, with five or six phases each:

| all five, and | µs per row | p50 at the client, ms | inside the leader |
| --- | --- | --- | --- |
| nothing else: 3 uncommitted small records per partition | 92 (84-99) | 16.9 (14.9-37.1) | 10.1 |
| the paced loop in place of rounds | 95 (87-96) | 21.1 (16.4-29.9) | 13.8 |
| **16 uncommitted records** | 88 (85-98) | 14.9 (14.8-24.1) | 8.3 |
| that, and a follower answers a heartbeat with its next sync | 86 (84-96) | 16.1 (14.3-24.2) | 8.2 |
| both, with rounds of 2 ms | 94 (91-97) | 16.9 (15.1-27.9) | 11.5 |

The late heartbeat response was dropped: its gain is within the noise, and a slow disk would delay reads.

| smaller change | alone | kept |
| --- | --- | --- |
| Cursors are prefetched for all records of an apply | 593, 616, 762 to 497, 541, 545 ns per row, in the bare program | yes |
| A batch's header is copied to an array before it is parsed | 587, 589, 591 ns | no |
| Acknowledged appends replace heartbeats and commit announcements | not measured alone | yes |
| The pacer's trials back off from 0.2 to 3.2 s | 315-382 rounds per second before, 234-255 after, in different runs | yes |

## More batching gains little

Three or four phases each, in a run with much steal. None was kept, because each adds latency or gained nothing.

| all five, and | µs per row |
| --- | --- |
| nothing else | 86 (84-90) |
| rounds and shipping aligned on the wall clock of all servers | 85 (73-96) |
| followers apply every 100 to 200 ms | 85 (79-88) |
| at least 4 ms; 10 ms between syncs | 82 (78-89); 79 (78-85) |
| the owner polls every 2 ms; 4 ms | 80 (79-88); 79 (74-79) |
| rounds of 16 ms, shipping every 50 ms | 75 (68-78) |

**One log for all partitions that share peers** was not built. A pair with 4 partitions is its best case. There the owner, log and codec
threads took 35 µs against 47 with 64, and all threads 77 (75-80) against 88, in separate runs. It would not reach the target either, and a
leadership could no longer move by itself. **One message for all partitions** was not built: the messages of an iteration already share a
socket write, and encoding, decoding and dispatching them have 8% of the Active owner's samples, under 2 µs.

## Wrong guesses, and what is left

One ordinary run with all kept changes, and a profiler on two servers, took 99 µs per row for the whole processes. The median write took 21 ms.
The lag's p99 was 432 ms, while one Standby host withheld up to 4.7 cores. The target is missed.

- The cost was expected to follow entries and wake-ups. About a third did. The rest of the profile is flat: no Java method has more than 3%
  of the owner's samples. The I/O loops' 31 µs and the look-ups' 7 were not part of this work.
- The latency was expected in the server's cycles. A sync takes 0.5 ms, but the kernel's round trip between two loaded servers was 8 to
  10 ms (1 to 2 at best), because these machines send through a tunnel process. The echo control had a median of 6 to 7 ms. A write needs
  both, so a median of 8 ms is out of reach there. The lag's p99 was 193 ms in the calmest run, and up to 495 ms with more steal.
- At full size a server has the same rates and nearly the same number of replicas, but four Raft peers instead of two. That was not measured.

## Saturation and shards

With 8,192 writes in flight from 16 clients, a server took 76,000 per second before and 75,000 after, for 7% less CPU (four phases each). Its owner
was then 83% busy, and the machine used 3.3 of 8 cores. At twice the slice's load, one run of 30 s carried the rates at 77 µs per row with
owners 65 to 82% busy, but with 68,000 retransmissions and a p99 of 1.5 s. A [second shard](structure.md) would raise that ceiling. It would
also halve each round's batch, and so raise the cost of a row at the present load. It is not built.

## Large rows

500 small writes per second on the slice, in alternating periods of 4 s, starting cold:

| | median small write, ms |
| --- | --- |
| beside 20 MB/s of 1 MiB rows | 12.7, 11.3, 10.6, 5.1 |
| alone | 6.9, 7.8, 5.2, 4.8 |

Four writers that send such rows as fast as they can are a different case. On one loaded machine they reached 79 MB/s before and 100 after, and
the median small write rose from 3.9 to 40 ms and from 2.2 to 32 ms. Reads stayed under 5 ms, so the wait is for the one disk of all six logs.
Only a limit on the rate of large rows would avoid it, and none is built.
