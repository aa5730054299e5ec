# The owner thread at the peak

**Problem.** With a reserved heap the peak held, but writes waited for up to 750 ms without any switchover or long collection.
A timeline in steps of 500 ms showed the spikes in all generator threads at once, whenever the busiest owner thread ran above
90%. Its profile: zstd 24%, admission 17%, acknowledgements 9%, sockets 17%, and, in a backlog, 13% for a map of receipts.

All figures are single runs at the peak on a shared host, whose speed drifted by 20% between runs. Differences below a factor
of two in latency are weak evidence.

| change | alone | kept |
| --- | --- | --- |
| Unconfirmed receipts in one append-only array, and cursor slots prefetched per record | the cursors' share of the owner's samples: 22% before, 4% after. The first profile had a larger backlog. | yes |
| The readers build the write buffer's hash index | 3.5% of the owner's samples before, none after | yes |
| A small record waits while others are uncommitted | with a limit of 2: the logs 245 to 227 MB/s, disk writes 18,700 to 15,100 per second; the same switchover waits (586 and 575 ms) | yes, with 3 |
| Two codec threads compress and decompress records of 2 KiB or more | the Active's owners 2.3 to 1.7 cores, plus 0.9 for the codec. Four switchovers: 2,046 to 811 ms on separate cores, 1,462 to 1,200 on shared ones; both slower runs had more steal. Steady p99 on shared cores got worse: 107-211 to 266-298 ms, with more steal. | yes |
| Flushes at half speed while the buffers have room | a prototype with random sleeps: steady p99 379 to 139 ms. Six servers on one machine otherwise flush at the same moment. | yes |
| Three flush threads in a backlog | catch-up 790,000 to 1,389,000 rows/s, together with the codec threads and the reserved heap | yes |
| Entropy coding from 64 KiB instead of 16 | not measured alone. A backlog makes larger records, which then cost twice as much. | yes |
| Clients of one process share their row codecs | not measured alone; resolving the table had 10% of the generator's samples | yes |
| The generator on its own 12 cores | its threads' wait for a CPU: 3.0 cores to under 0.5; four switchovers 1,200 to 811 ms | yes |
| Loads and links wait from 1 MiB per partition, or while flushes are behind, if applications write too | a switchover from 40 s of lag: 3,336 to 626 ms. They had worked off their backlog at full speed after the promotion. The first run had a steal of 0.2, the second none. | yes |
| A loop cycle of 2 ms; 16 or 10 generator threads; 2 I/O loops | no gain | no |
| Reconnect delays that grow by 4 instead of 2 | a killed server: 1,532 and 1,927 ms against 1,633. The final `switchover` and `lag 150` runs had it, and reconnect nothing. | no |

The peers' workloads moved both ways with all of this together: 256 clients 246,000-291,000 to 324,000 writes/s, 4 clients
573,000-624,000 to 525,000, and the bulk load 569,000-590,000 to 532,000 rows/s. The hand-offs probably cost the closed loops.

## Wrong guesses

- The write p99 far above the look-up p99 looked like the disk. It also appears whenever a generator thread is saturated,
  because that thread sends at most 256 writes per iteration and its look-ups have a pacer of their own.
- Bulk throughput was expected to gain from the codec threads and parallel flushes. It did not, because
  [the benchmark was its limit](bulk-load.md#the-benchmark-was-the-limit).

## What is left

The kernel's TCP code has 10 of the 25 busy vCPUs, at 2.8 segments per request. Building the row files once per cluster would
save about 1.4 cores, and is the likeliest way to reach the bulk target for CPU; it is not built.

Compactions add 3.5 to 7 cores, because six servers with equal loads start them at the same moment. The one run at the peak that
reached them did not hold it, but its machine was slow before them too, so their own effect was not known.

## The same code on a faster machine

Every scenario was measured again at 11e6095, which has no speed work after 28db45b. On a slower machine, ten switchovers at the peak
did not fit into 40 s and the longest wait was 4,028 ms; on a faster one with prepared memory, three runs had 504, 790 and 536 ms. So the
better figures in the manual are the machine's gain, not the code's. The same goes for the bulk load's 9.6 to 13.6 µs per row, against
14.0 before. There the peak held for 170 s, with a write p99 of 339 ms against 77 ms over 120 s. The first compactions are the
likely cause of that difference, but the longer run also had more steal, 0.5 against 0.2.
