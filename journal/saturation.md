# Leaderships under saturation, on one machine

**Problem.** [At 40 + 40 servers](full-size.md), leaderships kept moving and writes failed. It was not known whether the moves were a cause.

Each run had 8 + 8 servers with 512 MiB and only the quick compiler, 64 partitions, 100 clients and a load. Other work shared the cores. A slow server
was stopped for 50 of each 100 ms. "Without" is a build whose detector suspects no server that is connected. Each row is one run of 120 or 150 s.

| the Active's cores | slow server | offered, saved client writes/s | detector | takeovers and demotions logged | p50, longest write | failed writes |
| --- | --- | --- | --- | --- | --- | --- |
| 2, shared | none | 40,000, 24,267 | with | 33 | 33 s, 62 s | 343,807 |
| 2, shared | none | 14,000, all | with | 57 | 0.6 s, 29 s | 0 |
| 2, shared | one | 12,000, all | with | 68 | 0.2 s, 11 s | 0 |
| 2, shared | one | 12,000, all | without | 2 | 0.2 s, 13 s | 0 |
| 4, two servers on each | one | 22,000, all | with | 20 | 0.1 s, 14 s | 0 |
| 4, two servers on each | one | 22,000, all | without | 0 | 1.3 s, 26 s | 0 |

Leaderships do keep moving, also without the detector, by Raft's timeouts. But writes failed only where the offered load was far above the capacity, and the detector made no
run worse. So nothing was changed, and the failures at 40 + 40 are not explained. After each run, a light load had no failure and no wait above 320 ms, a switchover
completed, and no write was lost. Once, `status` showed `NO_QUORUM` while all servers ran.

**Wrong guesses.** `renice` did not slow a server, so the first two runs have none. The wait of 29 s was not from a move alone: all servers began their warm-up within 4 s,
on the same two cores. Its scratch pairs also log elections with `cause=NO_LEADER`, which a count from the logs must leave out.
