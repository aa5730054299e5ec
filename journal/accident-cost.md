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
