# What the defenses against clocks, disks and operators cost

The agreed time, the witnesses, the barrier for catalog changes and the evaluation of the status each add a check to
admission or a field to heartbeats. None was meant to add work per row or a round trip to the pause.

`TLS=1 benchmarks/main-job switchover 50` ran alternately on 4a102f6 and on 0419fa8, on an idle machine with 32 cores.
0419fa8 has those changes and the keepalives, but not yet the last resorts or the changes to the row store. Each run has
ten switchovers under 100,000 client, 33,500 bulk and 16,500 inbound rows/s, and checks 9.37 million writes. None was
lost or failed, and no read was wrong.

| | 4a102f6 | 0419fa8 |
| --- | --- | --- |
| longest wait of a write, ms | 393, 366, 362 | 386, 389, 400 |
| longest pause, ms | 257, 253, 257 | 219, 246, 215 |
| server CPU per row, µs | 79.6, 75.7, 77.9 | 76.9, 77.3, 80.0 |

The median wait is 6% longer and the median CPU 1% lower. Both lie within the range of 4a102f6's own runs. The pauses are
not comparable, because the figure now comes from one server.

## With the later changes

ba0e3f5 adds the last resorts, the bounds on cursors, tables and disk, the new structure and the write stages. The method is
the same, and again no write was lost or failed.

| | 4a102f6 | ba0e3f5 |
| --- | --- | --- |
| longest wait in the first switchover, ms | 311, 362, 366 | 414, 496, 493 |
| longest wait in the other nine, ms | 372, 392, 408 | 373, 434, 363 |
| server CPU per row, µs | 83.8, 78.5, 80.4 | 78.9, 81.2, 79.3 |

The first switchover has become 100 to 130 ms slower, although its pause is not longer. The cause is not known. Code that the
warm-up does not run is the first suspect: the stage reports of slow writes, in the servers and in the generator, which
has its listener on only in ba0e3f5.

At twice that load the machine is saturated. 4a102f6 waited 8.9, 2.3 and 2.4 s at 61.3, 56.3 and 53.3 µs per row, and 6d5773f,
which lacks the write stages, 5.1, 2.1 and 1.7 s at 55.7, 52.8 and 51.9 µs. The host withheld more CPU from the former, so
this shows no gain.

## With the speed work

`97fd222` adds the early commit, commit rounds, failure detection and hedging. The method is the same, and no write was lost or failed.

| | 4a102f6 | `97fd222` |
| --- | --- | --- |
| longest wait in the first switchover, ms | 469, 382, 438 | 441, 312, 433 |
| in the second | 442, 344, 354 | 361, 339, 366 |
| in the other eight | 387, 474, 339 | 344, 283, 289 |
| shortest of the ten | 293, 269, 265 | 233, 200, 243 |
| server CPU per row, µs | 78.2, 78.3, 77.3 | 69.6, 65.0, 71.5 |

The first switchover in each direction is now the worst in every run, so cold code is the next thing to remove.
