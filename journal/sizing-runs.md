# Earlier runs on separate machines

These runs were the basis of [sizing](../docs/sizing.md), and the [last section](#runs-with-gateways-and-the-store-of-runs) has their method. The others are of builds up to 39e52b9.
Each figure is from one run unless stated, and a section has TLS only if it says so. Every acknowledged write was checked: none was lost outside a loss report, and no read was wrong.

## One slice of the full load

3 + 3 servers of 8 cores with 64 partitions carry the same load per server as the [40 + 40 servers](#40--40-servers-and-4000-clients):
45,000 single-row writes, 15,000 bulk rows, 7,500 inbound rows and 4,500 look-ups per second. The servers have default settings and TLS.
Each run starts a new pair, and warms up for 35 to 50 s. The clients run on four machines of 4 cores in east, 500 to a thread.
Requests that share a client also share packets, so use one client per process in an application.

```sh
export BATON_JAVA_OPTIONS='-Xms3g -Xmx3g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseShenandoahGC'  # generators only
bin/baton bench --clients 4000 --rate 45000 --read-rate 4500 --bulk-rate 0 --inbound-rate 0 --threads 2 \
  --worker-count 4 --worker-index "$index" --start-at "$time"       # and one process for bulk and inbound rows
```

The hosts withheld up to 5 of a server's 8 cores, and the machines differ in speed: for the same work, one used 0.7 cores and another 1.7.
The [echo control](../docs/benchmark.md#echo-control) ran through the same tunnels, with 400 requests/s from each client machine to east.
Times are in ms, and `a (b)` is the longest wait on the worst client machine and on the median one. The [journal](slice-runs.md) has every run.

| steady load | 20 s at the slice's load | target | 15 s at twice the load | target |
| --- | --- | --- | --- | --- |
| write p50, p90 | 17, 25 | 8, 15: **not met** | 32, 57 | |
| write p99 | 39 | | 184 | 50 for ten minutes: **not met** |
| longest write or look-up | 205 (70) | | 313 (289) | |
| lag p99 | 169 | 150: **not met** | 272 | |
| server CPU per row, all six replicas | 97 µs | 55 µs: **not met** | 67 µs | |
| echo control by machine: p50; p99; longest | 4-6; 12-20; 27-74 | | 6-10; 59-78; 193-229 | |

### Switchovers

Each run has ten in alternating directions (`--switchover-every 5s`). **The target of 200 ms for the longest wait is not met**; the best switchover had 294.

| run | writes refused for | longest write: median of ten | worst of ten | longest look-up | echo control, longest |
| --- | --- | --- | --- | --- | --- |
| 1 | 146 to 229 | 421 | 887 (768) | 573 (561) | 215 (150) |
| 2 | 135 to 178 | 377 | 1,122 (992) | 1,008 (880) | 750 (89) |
| 3 | 144 to 247 | 414 | 966 (460) | 861 (445) | 451 (96) |

They completed 1.2 to 4.3 s after the request, within the target of 5 s. The pause was a median of 25 ms longer than predicted, from 47 shorter to 113 longer.

| one run with a bad server on either side | writes refused for | longest write or look-up | target |
| --- | --- | --- | --- |
| it runs for 100 ms in each 500, from before the fence; four switchovers | 117 to 420 | 1,023 (828) to 6,636 (4,799) | 300: **not met** |
| it is killed or paused as the fence arrives; three switchovers | 344 to 761 | 1,034 (635) to 3,889 (3,114) | 700: **not met** |

The hosts also starved other servers in that run, and the echo control waited for 2,623 (2,142).

In [one forced failover](leases-and-failover.md#a-shorter-lease-lost) on a slightly earlier build, the role change came 5.1 s after the outage and the promotion after 5.4 s, and the longest write waited for 9.8 s.
**The target of 4 s to the first write is not met.**

### One bad server

The longest write or look-up in two runs, with one fault at a time on an Active server that led a third of the partitions.
Between faults, the longest wait of a typical second was 59 (55) and 46 (41), and that of the worst second 371 (297) and 124 (72).
The echo control had a p50 of 5 to 6; it cannot avoid a partitioned server, and waited for up to 5.9 s.

| fault | run 1 | run 2 | target | met |
| --- | --- | --- | --- | --- |
| SIGKILL | 1,503 (1,089) | 490 (440) | 150 | **no** |
| restart | 472 (366) | 465 (199) | 100 | **no** |
| SIGTERM | 236 (199) | 477 (207) | 100 | **no** |
| paused for 5 s | 373 (353) | 350 (319) | 400 | yes |
| partitioned for 5 s | 380 (339) | 611 (476) | 400 | **in one run** |
| runs for 100 ms in each 500, for 10 s | 477 (370) | 396 (385) | 500 | yes |
| disk capped at 5 MiB/s for 15 s | 584 (522) | 184 (128) | 300 | **in one run** |
| packets delayed by 200 ms for 10 s | 342 (317) | 404 (336) | 600 | yes |
| the same, after the first 2 to 3 s | 99 (80) | 53 (51) | p99 of 50 | p99 not measured |
| 5% packet loss for 10 s | 183 (161) | 232 (212) | 300 | yes |

The same faults elsewhere should delay no write, and add at most 1 s of lag:

| one run each | longest write or look-up | lag: p99, maximum | echo control, longest | met |
| --- | --- | --- | --- | --- |
| Standby servers | 1,996 (210) during a restart; 120 (109) while no process was down | 1,109, 3,174 | 61 (52) | **no**: the clients use more CPU while a server is down, and one generator saturated |
| role store members | 753 (682), while a host also starved an Active server | 330, 1,043 | 548 (404) | the lag, yes; the wait is inconclusive |

### Overload

Leaderships should stay in place, and throughput should not fall. Each row is one run.

| condition | result | leader changes | met |
| --- | --- | --- | --- |
| four times the load | 142,000 of 180,000 writes/s, with waits of up to 17 s (echo control: 7.6 s). Loads and the link kept their full rates. | 132 in 55 s, from and to one server whose host withheld 2 to 3 cores | **no** |
| all Active servers killed, and started 1 s later | The longest wait was 17.8 s (17.5 s), and no request failed. The backlog was gone 20 s after the kill. | one election per partition, then 22 transfers to restore the balance | yes |

## The machines' packet limit

Packets are TCP segments in both directions, from the sockets of one Active server. Rates are per server.

| servers per cluster | program | requests/s | packets/s | tunnel thread: mean, busiest | p99 |
| --- | --- | --- | --- | --- | --- |
| 3 | control | 16,500 | 57,000 | 61%, 64% | 174 ms, with retransmissions |
| 3 | control | 24,000 | 77,000 | 70%, 73% | 19 ms |
| 3 | control | 32,000 | 96,000 | 77%, 81% | 24 ms |
| 3 | control, saturated | 47,000 | 134,000 | 91%, 94% | 1.3 s |
| 40 | control | 16,500 | 57,000 | 76%, 85% | 49 ms |
| 40 | BatonDB, full load | 16,300 | 68,000 | 78%, 95% | 3.1 s |
| 40 | control, saturated | 27,000 | 85,000 | 89%, 99% | |

A machine with 40 client machines as peers saturates at 85,000 packets/s, and one with three at 134,000. The full load needs 80% of
the first limit, and the slice 43% of the second. The tunnel alone therefore rules out 20 ms at 40 servers, where the control
needs 49 ms for one round trip. It is not shown to cause all of the 3.1 s.

## Events at 40 + 40 servers

The following events are of release 0.1.0, at 60% of each rate, with 8 cores per server, no TLS, and huge pages on a growing heap, which
lengthened collections to 1.3 s. No request failed. The longest wait of an undisturbed second was 220 to 450 ms.

| event | writes refused for | longest write wait |
| --- | --- | --- |
| four switchovers, alternating | 377, 393, 412, 698 ms | 1.0, 1.3, 1.9, 1.7 s; the target is 500 ms |
| the link cut for 41 s | | 2.8 s |
| a switchover 16 s after that, from 44 s of lag; one after 5 s did not start | 884 ms | 5.0 s |
| `switchover --now` with a paused Active server and a paused loader | 697 ms | 2.5 s |
| a rollback with `--max-pause 2s` and two paused Standby servers | 2.2 s | 5.1 s |
| one server's power loss | | 2.5 s |
| a forced failover, 4 s after the Active was cut off | 4.8 s more | 13.1 s, from the cut |
| the old Active's return, and its `rejoin` of 27 s | | 9.9 s |

The failover's report had 10,591 rows. Of the acknowledged client writes, 4,862 were lost, all inside its range.

| per server | |
| --- | --- |
| idle, with 77 replicas | 0.08 cores for the owner thread |
| threads | 43 to 47 |
| open files | 420, plus one per client |

With the parallel collector and a third of the load, resetting all 320,000 client connections within a second caused no election
and no failed request. The longest write wait was 6 s.

## Cluster size

`--rate max` on servers of 8 cores, with release 0.1.0 and the same heap options. Per server there are 100 clients, 4,000 writes in flight, and one client machine of 4 cores.

| servers per cluster | partitions | writes/s | per server, against 3 | control, requests/s | per server, against 3 | server CPU per write |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 64 | 170,000 | 100% | 254,000 | 100% | 53 µs |
| 10 | 256 | 425,000 | 75% | 518,000 | 61% | 66 µs |
| 40 | 1,024 | 618,000 | 27% | 1,082,000 | 32% | 130 µs |

**The target of 80% is not met, by the control either.** The tunnel limits the control, and was 76 to 87% busy
under BatonDB. In a larger cluster each connection carries
fewer requests, so they share neither packets nor TCP acknowledgements: a write takes 1.5, 2.2 and 3.5 client packets. The slowest
machine also sets the rate of all. Raft is not the cause: a server has about four Raft peers at any size.

Six switchovers each, under 10,000 writes/s from 100 clients, on warm servers:

| servers per cluster | partitions | writes refused for, ms | longest write wait, ms |
| --- | --- | --- | --- |
| 3 | 64 | 259, 219, 243, 209, 244, 203 | 289, 287, 264, 272, 263, 274 |
| 80, four on each machine | 1,024 | 321, 276, 290, 308, 298, 194 | 368, 379, 361, 406, 340, 309 |

The mean wait at 80 servers is 1.31 times that at 3, and the worst 1.40 times; the target is 1.5. On 80 servers whose code was not yet
compiled, the first wait was 837 ms. In the simulator, which has no CPU cost, a switchover refuses
writes for 113-117 ms with 3 servers per cluster and 16 partitions, and for 119-123 ms with 200 and 4,096.

## Runs with gateways and the store of runs

These are of builds up to 44710f27.

Unless a section names another program, runs use [`baton bench`](../docs/benchmark.md) with rows of 200 bytes, default settings, TLS and 70 ms between sites. Every answer is checked.
The machines are AMD EPYC virtual machines on shared hosts, which withhold cores at times, and whose speeds differ by up to a factor of two.

### 40 + 40 servers and 4,000 clients

The servers have 6 cores, 1,024 partitions, default settings and TLS. The role store spans three sites, and a third cluster of 4 servers feeds the
inbound link. The clients run on 40 machines in east. The full load is 600,000 single-row writes, 200,000 bulk rows, 100,000
inbound rows and 60,000 look-ups per second.

One run each, with [`benchmarks/full-size`](../docs/benchmark.md#full-size). The hosts withheld 0.3 to 0.5 of the median server's cores, and over 1.5 from a tenth of the servers.
The servers had a few GB of rows at most. No write failed or was lost.

| | writes/s | bulk rows/s | write p50 | p99 | longest wait | packets/s per Active server | server CPU per row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the full load, 25 s, from 39 of 40 client machines | 585,000 | 205,000 | 63 ms | 206 ms | 1.1 s | 33,500 | 89 µs |
| a bare program with the same request path, without TLS or disks | 660,000 | | 47 ms | 202 ms | 2.5 s | | |
| the full load, 100 s, with the faults below | 600,000 | 200,000 | 64 ms | 172 ms | 1.8 s | 34,000 | |
| twice the load, 60 s | 1,200,000 | 405,000 | 77 ms | 235 ms | 1.6 s | 35,100 | 50 µs |

| longest write wait | all client machines | the median one |
| --- | --- | --- |
| ten switchovers: median, worst | 588, 2,205 ms | 419, 547 ms |
| one Active server is killed; paused; cut off | 730; 692; 844 ms | 684; 582; 811 ms |

One client machine got a third of its CPU time. Without it, the switchovers' figures are 509 and 591 ms. While west is Active, a write includes the 70 ms between the sites.
The journal has [each phase beside its limit](full-size-way-back.md), and [an earlier build](full-size-shedding.md) at four times the load and for ten minutes with expiring rows.

### Packets and cluster size

Without [gateways](../docs/internals/gateways.md), packets limit a large cluster before its CPU does. Each connection then carries fewer requests as servers are added, so a write took 1.5, 2.2 and 3.5 client packets with 3, 10 and 40 servers.
Requests that share a client share packets, so use one client per process. Raft's cost does not grow: a server has about 12 neighbors at most.

The test machines' network is a user-space tunnel. It saturates at 85,000 packets/s with 40 peers, and at 134,000 with three, so their latencies include its queues.
To separate it from BatonDB, run the [echo control](../docs/benchmark.md#echo-control) beside a benchmark, or one *slice*: 3 + 3 servers with 64 partitions and 3/40 of the full load.
The [journal](#one-slice-of-the-full-load) has earlier builds' slices, faults, overload and switchovers at several sizes, with their targets.

A server also needs about 45 threads, and a file descriptor for each client and each run file.

### One server with 20 times its memory

`benchmarks/large-server` fills one real server with 64 partitions, a heap of 1 GiB and 2.5 GB of memory. A parcel's 8 scans span 70% of the rows, and 10% of the look-ups are of unknown parcels.
Each run starts after SIGKILL with no cached file, and has 1,500 look-ups/s, 67,500 written rows/s, and the merges of a complete window. The server and its clients share 8 cores.

| | 48-51 GB, an emulated limit, three runs | 17 GB, a cgroup, one run | target |
| --- | --- | --- | --- |
| look-up p50 | 2.0, 1.7, 2.9 ms | 1.9 ms | |
| look-up p99 | 6.4, 5.7, 9.7 ms | 20 ms | 10 ms: **not met** with the cgroup |
| p99 of one read of the disk, meanwhile | not measured | 7.8 ms | |
| CPU of a look-up in the row store | 306-369 µs | 249 µs | 600 µs |
| its disk reads, of 6.3 KB each | 4.6-4.7 | 3.6 | one per window that has the parcel |
| from the start until ready | 3.9-4.1 s | 3.2 s | 10 s |
| CPU per row while filling: flush; compaction; the rest of the server | 1.1; 3.0; 2.2 µs | 0.9; 2.4; 2.3 µs | compaction 5 µs |
| bytes on disk per row | 122-130 | 136 | |

The emulation evicts all of the server's files from the page cache whenever they and its resident memory approach the limit. Unlike a cgroup, it never makes a thread reclaim memory.
The cgroup's machine had too small a disk for 50 GB, and its host withheld a core. Both fills took minutes, so they had three to five windows instead of nine, and fewer merges per window than a real one.

On that kind of machine and without writes, the look-up threads spent 213 µs on a cached parcel, 306 on one from the disk, and 115 on an unknown one. **The targets of 200 and 50 µs are not met** there, although the model below meets them on average.
A start loads 0.35 GB of indexes for 50 GB in 9,000 reads, with 1 s of CPU.

The scrubber's period is from `RunScrubberTest`, which runs it in simulated time: it reads each run within its life, or within a week. No real server has run for that long.

### The row store at full size

`benchmarks/scale-model DIR -DreplicaCount=2 -DrowsPerSecond=85000` drives the row store alone, in the steady state of a server with 11 billion rows. Each replica has 1/25 of its rows and memory,
and so its real number of flushes and runs. A parcel's 8 scans span 70% of the time to live. One run on a busy AMD EPYC virtual machine, without syncs; the ranges are of five moments:

| | measured |
| --- | --- |
| CPU per history look-up, at 1,500/s: cached; from the disk; unknown parcel | 141-185; 309-580; 39-52 µs |
| its disk reads | about 7, one per window that has the parcel; 40-45 KiB |
| CPU per row and replica: flush; compaction; sampling | 2.0; 6.1, or 4.7 if its reads use the page cache; 0.4 µs |
| bytes written per row: flush; compaction | 176; 397 |
| bytes on disk per live row | 120-127 |
| reading a replica from the disk, row by row | 710,000 rows/s |
| opening the store from the disk | 28 ms; it reads no index |

The model's indexes fit into the processor's cache, so a look-up at full size has more cache misses. **Its compaction misses the target of 5 µs**: it reads all inputs from the disk, as that of any store beyond its memory does.
