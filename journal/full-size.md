# Why writes wait at full size

**Problem.** On 40 + 40 virtual servers, writes waited for up to 23 s while the median server was healthy. The cause was a guess.

Three runs on the same machines, with default settings, TLS and the full load. Each is one run, and none lost a write.

| commit | run | p99 | longest | bulk rows/s | µs per row | echo p99 | cores withheld from the servers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `484c6f4`, without detector and hedges | 40 s, 2 switchovers | 7.2 s | 22 s | 63,000 | 136 | 3.5 s | 44 |
| `7ace239` | 60 s, 3 switchovers | 3.7 s | 13 s | 143,000 | 112 | 2.7 s | 44 |
| `3c00054` | 600 s, 7 faults | 5.8 s | 38 s | 206,000 | 115 | did not connect | 34 |

## The evidence

Writes of 100 ms or more, by their longest stage:

| stage | `484c6f4` | `7ace239` | `3c00054` |
| --- | --- | --- | --- |
| between the client and the server: network, no response, connection | 59% | 64% | 67% |
| the generator's own delay | 25% | 18% | 12% |
| quorum | 11% | 11% | 18% |
| the server's thread | 2% | 1% | 2% |
| fsync and apply | under 0.1% | none | under 0.1% |

The time is spent outside the servers' processes. The echo program has no storage or replication, and waits as long on the same machines. The Active's machines
retransmitted 6,000 to 13,000 segments a second. Their tunnel is one thread, which needs 80% of its packet limit at this load, and stops whenever the host withholds its core.

## What the detector cannot hide

- **Two slow replicas.** The 13 s wait was in partitions of two neighbors, from which the hosts withheld about 3 and 2 of 6 cores. No majority was fast.
- **No room on the neighbors.** The placement is a ring, so a demoted server's partitions go to two others, which then need about 120% of the
  tunnel's limit. In the long run, east-7 passed its leaderships on during the warm-up. A minute later east-6 to east-9 retransmitted 570 to
  2,700 segments a second, against 40 on east-5, and their partitions had the 38 s waits. The Active logged 345 takeovers and 296 elections without a leader in ten minutes.
  So **leaderships do flap at this size**, and 24,333 writes reached their deadline.

The old code was not run for ten minutes, so it is not known whether demotion and the 17 million relayed requests made that run better or worse.

## Not tried

- Replicas scattered over many peers, so that a demotion adds 3% to each. It costs Raft packets, which [the ring saves](scale.md#throughput-against-cluster-size).
- A successor that refuses leaderships when its own delay rises.
- Fewer client packets, through one relay per client machine.
