# Earlier runs on one machine, with their targets

The [current figures](../docs/performance.md) replace these.

Each figure is from a deployment on one machine, unless its section says otherwise. [Peers](earlier-peers.md) compares Cassandra and PostgreSQL, and [sizing](../docs/sizing.md) has the
figures at full size.

## Method

The machine is a 32-vCPU AMD EPYC virtual machine with 125 GiB and one disk. 20 vCPUs run both clusters (3 servers each, 16
partitions), the third cluster, the role store and the links; 12 run the generator. The heaps are
[reserved on huge pages](../docs/installation.md#jvm-options), as `baton server` does by default and `local up` does not. Sites are 70 ms apart, and the clients stay in
east. [`baton bench`](../docs/benchmark.md) checks every read and every acknowledged write: no run lost a write, gave a wrong read or
failed a write.

The **peak** is 4,000 clients with 200,000 single-row writes/s, 67,000 bulk rows/s, 33,000 inbound rows/s and 20,000
look-ups/s. Latency runs from the intended send time. Above 500 clients, the clients add the delay between sites themselves.

The host is shared. **Steal** is the time for which the vCPUs waited for the host, divided by the run's duration, with its start-up and
checks: a steal of 1 means that one vCPU was waiting on average. Before the runs, up to 90 GiB were allocated, written and freed, so that the host
had backed the guest's memory.

Except for [half the peak](#ten-switchovers), the slice and the starved servers, the figures are of commit `11e6095`, which lacks failure detection, hedging and the shorter promotion.
Each is one run unless stated. Machines of this type differ: (‡) marks a slower one,
without that preparation. [Those runs](#on-a-busy-host-or-a-slower-machine) are much worse at the peak.

```sh
benchmarks/main-job switchover 100                     # ten switchovers at 100% of the peak
TLS=1 benchmarks/main-job switchover 100
benchmarks/main-job steady 100 --duration 120s
HEADROOM=150 benchmarks/main-job lag 100 --duration 95s
benchmarks/main-job kill 100                           # also pause, stop, restart, rebuild, hot, catch-up and overload
```

## Targets

| | target | measured | result |
| --- | --- | --- | --- |
| 1 | ten switchovers at the peak: a write waits at most 350 ms | 504, 790 and 536 ms; with TLS 1,670, 1,198 and 528; at half the peak with TLS 1,245, 780 and 719 on a contended host; up to 41 s on a busy host | missed |
| 2 | the same from 40 s of lag: 500 ms, and promotion within 150 s | 471 ms and 38 s with 1.5 times the bandwidth; 851 ms and 51 s with 1.0 | met with 1.5 in this run, but not in an earlier one; wait missed with 1.0 |
| 3 | at the peak: write and look-up p99 20 ms, lag p99 150 ms, over 10 minutes | over 120 s: 77, 45 and 209 ms; over 170 s: 339, 356 and 294 ms; 10 minutes at 30% of the peak: 21, 9 and 115 ms | missed |
| 4 | single rows: 10 times the best [peer](earlier-peers.md) | 10.1-15.0 times from 4 clients, 5.9-8.2 from 256, 2.8-3.8 from 4,000 | met with few clients only, and not on a slower machine |
| 5 | 50 µs of server CPU per row at the peak | 42-48 µs; 46-53 with TLS and switchovers | met, except in one run with TLS and on a slower machine |
| 6 | bulk load: twice PostgreSQL's rate, and 12 µs per row | 2.1-2.9 times; 13.6, 9.7 and 9.6 µs | rate met; CPU met in two of three rounds |
| 7 | look-ups: twice Cassandra's rate | 4.1-5.8 times at equal concurrency; [1.4 times](earlier-peers.md#ratios) PostgreSQL's highest rate, or 0.25-0.32 at its concurrency | met |
| 8 | 100,000 rows/s to one key, and p99 20 ms for other keys | 100,000 rows/s at p99 23 ms; other keys 15 ms for writes and 13 for look-ups | met |
| 9 | catch-up at 3 times the peak's 300,000 rows/s | 1,455,141 rows/s | met |
| 10 | twice the maximum load: throughput within 20%, bounded memory, no elections, loads yield | 110% of the maximum, no new term; loads and links get 3-4% of the rows | met |

## Ten switchovers

Each row is one run of 40 s, with a switchover every 4 s. All that were started completed.

| load | steal | writes refused for, ms | longest wait, ms: first switchover | the others | whole run | writes/s | bulk rows/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | 0.2 | 205-266 | 422 | 280-504 | 504 | 199,302 | 66,833 |
| peak | 0.3 | 213-297 | 614 | 380-630 | 790 | 199,898 | 65,660 |
| peak | 0.4 | 207-278 | 441 | 281-536 | 536 | 199,820 | 65,660 |
| peak, TLS | 0.3 | 216-352 | 1,548 | 403-1,670 | 1,670 | 200,341 | 64,404 |
| peak, TLS | 0.1 | 245-344 | 1,113 | 823-1,197 | 1,198 | 199,188 | 61,724 |
| peak, TLS | 0.2 | 199-291 | 528 | 327-504 | 528 | 199,849 | 66,833 |
| half, TLS | 3.8 | 160-327 | 1,244 | 300-843 | 1,245 | 99,741 | 31,909 |
| half, TLS, nine switchovers | 3.8 | 159-432 | 718 | 378-780 | 780 | 99,769 | 33,333 |
| half, TLS | 1.8 | 108-211 | 719 | 252-619 | 719 | 100,006 | 33,500 |

The runs at half the peak are of commit `f2dd084`, on a contended host whose memory was not prepared. The servers used 70 to 72 µs per row. They alternated with runs of
commit `2edc4e6`, which lacks the checks of disks and role store copies. Those used 67 to 70 µs per row, and had a longest wait of 860, 1,030 and 7,479 ms at a steal of 4.6 to 7.1.

## The slice on one machine

3 + 3 servers with 64 partitions and TLS, 300 clients, and the load of a server at full size, on a quiet virtual machine of 32 cores. No write was lost or failed.

```sh
benchmarks/starved-servers --server-count 3 --partitions 64 --starved-count 0 --duration-seconds 40 --switchover-every 4s
```

Each cell lists three runs of commit `94a6282f`, each from a cold start, with the machine's memory prepared as [above](#method).

| longest wait of a write, ms | floor | target | measured |
| --- | --- | --- | --- |
| median of ten switchovers | 149 | 200 | 191, 193, 192 |
| the worst of them | | 250 | 210, 226, 213 |
| the first of them | | 250 | 208, 226, 213 |

From the fence, the median switchover had committed it after 6 ms, drained after 47, promoted after 124, and applied the oldest held writes after 136. The command took 1.3 s.

## Starved servers

Two of eight servers in each cluster run for 40% of the time, and every 20 s they are others. Each row is one run of the same commit on the same machine.

```sh
benchmarks/starved-servers --seed 7 --warmup-seconds 42 --duration-seconds 40
benchmarks/starved-servers --seed 7 --warmup-seconds 50 --duration-seconds 70 --switchover-every 7s
```

| | target, ms | measured |
| --- | --- | --- |
| write p99, without switchovers | 100 | 106: missed |
| longest wait of ten switchovers: median; worst | 350; 500 | 359: missed; 483 |

That load needs nearly all 32 cores. In two runs of earlier builds, without prepared memory, the generator fell 9 and 15 s behind its schedule, and writes waited that long.

## The slice on separate machines

The same load on 3 + 3 virtual machines of 6 cores, with the clients on three of 4 cores, through [`benchmarks/full-size`](../docs/benchmark.md). Their shared hosts withheld up to 23% of a server's time and 38% of a client machine's,
and their network is tunneled, so seconds without a fault had waits of up to 400 ms. The figures are of one run of commit `29ae9096`. No write was lost or failed.

| longest wait of a write, ms | target | measured |
| --- | --- | --- |
| ten switchovers: median; worst | | 345; 568 |
| one Active server is killed, three times | 250 | 588, 410, 269 |
| paused | 400 | 304, 308, 448 |
| stopped gracefully | 100 | under 100, under 100, 184 |
| all Active servers are killed and started 1 s later, with 4,000 clients on [four machines of 6 cores](restart-storm.md#on-separate-machines) | 8,000 | 11,700, 13,300; 19,300 without a class archive and on untouched memory |

## Steady load and lag

| scenario | steal | writes/s | bulk rows/s | write p50, p99, max, ms | look-up p99, ms | lag p99, ms | server µs per row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady 100`, 120 s | 0.2 | 199,959 | 67,000 | 17; 77; 220 | 45 | 209 | 42 |
| `steady 100`, 170 s | 0.5 | 199,875 | 66,626 | 47; 339; 838 | 356 | 294 | 46 |
| `steady 30`, 600 s | 0.4 | 60,000 | 20,100 | 4; 21; 234 | 9 | 115 | 100 |
| `lag 100`, `HEADROOM=150` (669 Mbit/s), 95 s | 0.5 | 199,789 | 43,973 | 25; 238; 471 | 253 | 40,993 | 43 |
| `lag 100`, `HEADROOM=100` (460 Mbit/s), 110 s | 0.3 | 199,798 | 36,759 | 19; 267; 851 | 271 | 42,074 | 45 |

The latencies of `lag` cover the whole run, not only its switchover. The cap follows the link's traffic during 4 s of that run.

Compaction starts after 145 to 155 s of the peak, the 30 s of warm-up included, on all six servers at once. In other runs of the same
loads (‡), it ran during about the last 45 s of 170, on 3.5 to 4 cores, and the last 100 s of 600, on 7. It was not monitored in these.
Ten minutes of the peak were not run: they need 170 GB of disk, and the machines have at most 80.

## Maintenance

West goes Offline, rejoins under load over a capped link, and becomes the Active. Each row is one run of commit `2799501`, with TLS,
default heaps and 21,000 rows/s, on a machine whose cores were all busy with other work. No write failed or was lost.

```sh
TLS=1 LINK_MBIT=120 benchmarks/main-job maintenance 7 --duration 200s
TLS=1 BUDGET_MIB=128 FILL_PERCENT=220 LINK_MBIT=80 benchmarks/main-job maintenance 7 --duration 190s
TLS=1 BUDGET_MIB=128 FILL_PERCENT=800 LINK_MBIT=70 benchmarks/main-job maintenance 7 --duration 240s
```

| budget, MiB | offline | transferred | link, Mbit/s | rejoin | writes refused in the switchover |
| --- | --- | --- | --- | --- | --- |
| 512 | 74 s, until 90% | the stream; the log fell to 153 MiB | 119 to 122 of 120 | 21 s | 290 ms |
| 128 | 29 s | one increment per partition | 79 to 83 of 80 | 17 s | 239 ms |
| 128 | 115 s | the same, and a second one for 7 of 16 | 39 to 115 of 70; mean 73 | 61 s | 237 ms |

The link's figures are samples of its sockets' counters in both directions, so they can exceed the cap. They omit about the first 5 s of
a rejoin, and the first 20 s of the last one.

## A server fails

One server of the Active fails in a 10 s run at the peak.

| | target, ms | longest write wait, ms (steal) | longest look-up wait, ms |
| --- | --- | --- | --- |
| `kill` | 1,500: met | 1,026 (0.3) | 1,019 |
| `pause` | 1,500: met | 1,047 (1.4) | 1,004 |
| `stop`, graceful | 100: missed | 263 (0.3) | 137 |

## Overload

The deployment runs on 6 cores. `overload` measures the maximum in a closed loop with 131,072 writes in flight, and then offers
twice that for 15 s, with bulk and inbound rows in the peak's proportion. The generator's limit of 500,000 requests in flight
caps what reaches the servers: 3.1 million requests were not sent.

| maximum writes/s | overloaded writes/s | bulk rows/s | rows/s through the link | sum of the Active's terms | a server's peak memory, with a heap of 4 GiB |
| --- | --- | --- | --- | --- | --- |
| 231,694 | 254,589 | 1,638 | 6,414, of 49,220 that its source took | 16 before and after | 4.4 GiB |

That build had no [minimum share](../docs/limits.md) for loads and links.

A new term is an election or a leadership transfer. The sum starts at 16. In two runs of earlier commits it rose, to 17 and 24,
while the maximum was measured from a cold start; the cause is unknown.

## On a busy host or a slower machine

The peak needs three quarters of the machine. With a steal above 3 it does not hold, and writes wait for many seconds. The slower
machine is slower even with its memory prepared: `steady 100` for 20 s had a write p99 of 524 ms there, at a steal of 0.3.
Only the first row is of `11e6095`, but no later change is known to improve the others.

| scenario | steal | result |
| --- | --- | --- |
| `switchover 100` (‡) | 0.4 | nine switchovers in 40 s; longest wait 4,028 ms; 20,016 bulk rows/s; 61 µs per row |
| `switchover 100` | 1.3 | longest wait 2,239 ms |
| `switchover 100` | 14.3 | four switchovers completed; longest wait 41,398 ms; 85,453 writes/s and no bulk rows |
| `steady 100`, 170 s (‡) | 0.5 | p99 5,390 ms for writes, 7,381 for look-ups and 2,384 for lag; 107,791 requests not sent; 58 µs per row |
| `lag 100`, `HEADROOM=100` (‡) | 0.8 | longest wait 10,691 ms; promotion after 71 s |

Single runs vary on a quiet host too. On another machine, earlier commits waited 626 ms in `lag` with `HEADROOM=150`, 1,633 ms after
`kill` and 1,345 ms after `stop`, which all miss their targets. In the last two, the generator used 10.8 of its 12 cores while
4,000 clients reconnected.

## Hardware limits

The disk and CPU figures are from profiles of an earlier commit.

| resource | limit | use |
| --- | --- | --- |
| round trips | a write waits 280 ms in a switchover; sending ahead to the target lowers that to about 210 ms | writes are refused for 160-352 ms; the rest of the wait is the backlog |
| the disk | 530-990 MB/s | at the peak, 260 MB/s for the logs and 220 for flushes |
| CPU | 32 vCPUs | about 25 at the peak: the generator 9, the Active's I/O loops 4.9, owner threads 1.8 + 0.8, flushes 2.0, look-ups 1.5, the third cluster 1.5, compression 1.3; 40% of it in the kernel, for 620,000 TCP segments per second |

## Other interfaces

`benchmarks/interfaces`, medians of three runs on 16 cores, with the default JVM options and a steal of 0.3.

| interface | small input | 500,000 rows, rows/s | rows of 100 KB |
| --- | --- | --- | --- |
| HTTP put, get, one at a time | 3.7 ms, 1.8 ms | | 5.4 ms, 2.1 ms |
| HTTP array | 10 rows: 6 ms | 148,666 (50,000 rows) | |
| HTTP first chunk of a load: CSV, JSON Lines | 10 rows: 214 ms, 165 ms | 125,825; 131,677 (50,000 rows) | |
| HTTP pages of 10,000; of 100, one key; in reverse | | 348,000; 83,909 and 80,415 (50,000 rows) | |
| `load`: CSV, JSON Lines | 10 rows: 1.5 s | 228,128; 255,630 | 400 rows: 1.7 s |
| `export`: CSV, JSON Lines | 10 rows: 1.0 s | 283,494; 239,554 | 400 rows: 1.1 s |
| `verify`, limited by its default `--rate` | 10 rows: 0.9 s | 146,709 | 400 rows: 1.0 s |
| `--help`, `status`, `put` | 0.6 s, 0.8 s, 0.8 s | | |
| a server's start until it is ready | 2.8 s, or 3.1 s with all these rows | | |

On [the slice](sizing-runs.md#one-slice-of-the-full-load) under load, `verify` compared 7 million rows at its default of 330,000 a second. The longest write wait per second was
37 to 101 ms, and 31 to 69 ms just before. Extrapolated to 40 servers, 150 billion rows take 9.5 hours; data beyond memory was not tried.

## Against the tag `baseline`

Three alternating runs each of `bin/baton bench --clients 1000 --rate 50000 --bulk-rate 17000 --inbound-rate 8000
--read-rate 5000 --warmup 14s --duration 9s --switchover-every 3s`, with the default JVM options on all 32 vCPUs (‡). The baseline's
clients use the link process.

| | longest write wait of each run | server CPU per row |
| --- | --- | --- |
| `baseline` | 6,567, 667, 863 ms | 188, 153, 157 µs |
| `11e6095` | 379, 324, 381 ms | 152, 124, 130 µs |

The first pair had a steal of 0.4 and 0.2, and the baseline's first run reached only 41,815 writes/s.
