# Baseline

The tag `baseline` is commit `148b6b2`, the first with `demo` and `bench`. It already has failover and membership, and no
speed work. Measured from a fresh checkout on a 32-vCPU AMD EPYC virtual machine that ran nothing else, on a shared host:

```sh
bin/baton local up
bin/baton bench --clients 1000 --rate 50000 --bulk-rate 17000 --inbound-rate 8000 --read-rate 5000 \
  --warmup 10s --duration 12s --switchover-every 4s
```

| run | longest write wait per switchover, ms | pauses, ms | server CPU per row | lost writes, wrong reads |
| --- | --- | --- | --- | --- |
| 1 | 771, 477, 433 | 274, 195, 251 | 141 µs | 0, 0 of 1,650,000 |
| 2 | 664, 446, 442 | 272, 220, 244 | 137 µs | 0, 0 |
| 3 | 796, 400, 385 | 287, 227, 243 | 143 µs | 0, 0 |

At the full peak (4,000 clients, 200,000 writes/s) all three runs failed: the link process ran out of file descriptors, and
the generator could not keep up.

`bin/baton demo` from a fresh clone of the tag passed in 30 s, the build included, on a machine that was busy with other
work: 17,200 writes checked, none lost, a pause of 377 ms and a longest wait of 565 ms.

## Later comparisons

The longest wait of three alternating runs each, with a warm-up of 14 s and three switchovers in 9 s:

| commit | `baseline` | the commit | machine |
| --- | --- | --- | --- |
| 22d0b9c | 709, 695, 695 ms | 334, 297, 317 ms | the first |
| 28db45b | 1,077, 1,628, 869 ms | 376, 830, 674 ms | a slower one, on which both use about 30% more CPU per row |
| 11e6095 | 6,567, 667, 863 ms | 379, 324, 381 ms | a slower one, without preparing its memory; the first run reached 41,815 writes/s |

In two runs of 28db45b the third switchover was the slow one; its other seven waits were 260 to 376 ms. The cause was not investigated.

## The slice

`WARMUP=20 benchmarks/main-job slice 0`, with `BATON` set to each commit's launcher: 3 + 3 servers, 64 partitions, 300 clients behind the link processes, and ten switchovers in 30 s. Each commit uses its own generator.
The machine has 32 quiet cores and prepared memory. The baseline has no TLS, so neither commit uses it. Each cell lists three alternating runs. No write failed or was lost, and no read was wrong.

| | `baseline` | `18cb5300`, before a rebase |
| --- | --- | --- |
| longest write wait, ms: median of the ten | 360, 366, 348 | 197, 189, 188 |
| the worst, which was always the first | 723, 772, 729 | 227, 229, 226 |
| write p50; p99, ms | 82, 84, 76; 343, 358, 344 | 76, 77, 75; 168, 165, 159 |
| server CPU per row, µs | 117, 118, 115 | 88, 93, 76 |
| bulk rows/s, of 15,000 offered | 15,000, 15,000, 15,000 | **9,050, 9,200, 9,450** |

The clients are 70 ms from the Active for half of the time, which sets the p50. Loads now wait during each switchover, and here one began every 3 s.

The same script against the previous release, on another such machine:

| with TLS | `39e52b9` | `39dbd754` |
| --- | --- | --- |
| longest write wait, ms: median of the ten | 227, 230, 227 | 198, 201, 199 |
| the worst, which was always the first | 338, 327, 368 | 248, 234, 229 |
| write p50; p99, ms | 77, 75, 76; 191, 188, 191 | 77, 77, 76; 173, 174, 171 |
| server CPU per row, µs | 110, 102, 105 | **111, 109, 104** |
| bulk rows/s, of 15,000 offered | 15,000, 15,000, 15,000 | **9,050, 9,200, 8,900** |

With switchovers, a row is no cheaper than in that release, and loads get 40% fewer rows. The same load without switchovers ran on another such machine, for 5 s after 26 s, with heaps of 2 GiB and no prepared memory or pinned cores.
Then 100 clients wrote plain rows with 3,200 in flight, for 4 s after 4 s (`bench --rate max`).

| without switchovers | `39e52b9` | `39dbd754` |
| --- | --- | --- |
| the slice: write p50; p99, ms | 7.1, 6.8, 7.1; 16.5, 13.7, 14.4 | 7.4, 7.6, 7.6; 15.4, 16.0, 14.3 |
| its server CPU per row, µs; all bulk rows were taken | 87, 78, 81 | 71, 73, 72 |
| plain writes at the highest rate, thousand/s | 242, 258, 263 | 266, 246, 258 |
| their server CPU per row, µs | 40, 38, 36 | 34, 33, 33 |
