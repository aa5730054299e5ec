# Measurements of single features

These runs stood beside their features in the manual, up to commit `44710f27`. Each is of the build that added or last changed its feature.
[Performance](../docs/performance.md) has the current figures.

## Limits: trials

`benchmarks/limits` runs one server per cluster with 64 replicas, TLS and a heap of 512 MiB, a sixteenth of the
recommended one. Memory outside the heap is measured, and not capped. The need is that of 4,000 application
servers; the counts of tables, loads and failovers are assumptions. Each row is one run on a busy 32-core machine, and most include the state of
earlier trials. No checked write was lost.

| what | need | tried | live heap afterwards, MiB | native memory, MiB |
| --- | --- | --- | --- | --- |
| HTTP connections per server | 100 | 10,000, and the next was closed | 31 | 361 |
| client connections | 4,000 | 16,000, through a switchover, with no failed write | 75 | 586 |
| tables with rows and different TTLs | 20 | 200 | 26 | 305 |
| `Baton-Producer` names | 4,000 | 40,000, with one write each | 53 | 495 |
| open loads | 10 | 1,000. In another run, their cursors reached the limit at about 8,300. | 59 | 544 |
| forced failovers | 1 a year | 10 | 38 | 568 |
| switchovers | 12 a year | 120 | 39 | 573 |
| links | 1 | 16, through a switchover, and the next was refused | 16 | 225 |
| partitions | 1,024; 77 replicas per server | 4,096, the limit, all on one server, through 10 forced failovers | 75 | 377 |
| one load; stored rows | 2.25 TB per server | Only 5 GiB, ten times the heap, in 5,268 chunks | 100 | 394 |

- 40,000 short-lived clients ran with [1,024 replicas and 1 GiB](cursors.md#measurements), and
  [a million loads](role-store-growth.md#results) without rows.
- `LimitsTest` and `MemoryBoundsTest` exceed the sizes of requests and queues with 256 MiB.
- The machine allows 20,000 open files per process, so client connections were tried only in scaled form: 64 times the need per byte of heap.
- The size of a load and the rows on disk were tried far below the need.
- 800 servers have completed a switchover only in the simulator, with 1,024 partitions and a pause of 132 ms.

## Redeployments

`benchmarks/redeployments` starts 4,000 clients within a minute, each of which writes to every partition, and then kills the previous ones. A probe
writes 200 rows a second and reads them back. These runs had 3 + 3 servers with TLS and 4 GiB, on 32 cores with a load average of 35 to 55.
No request of the probe failed. Each cell has the range over the redeployments, and in parentheses that of the 13 s after each.

| | `--partitions 64 --redeployments 4` | `--partitions 1024 --redeployments 3` |
| --- | --- | --- |
| a server's share, against 40 servers with 1,024 partitions | 0.8 times | 13 times |
| duration, s | 72 to 78 | 114 to 136 |
| busiest owner thread, % of a core | 24 to 27 (17 to 21) | 80 to 85 (33 to 35) |
| bound of its longest stall, ms | 50 to 250 (10 to 20) | 500 to 1,000 (50 to 100) |
| probe's write p99, ms | 24 to 82 (18 to 35) | 1,569 to 1,980 (35 to 67) |
| probe's longest write, ms | 62 to 296 (28 to 61) | 2,022 to 2,567 (54 to 116) |

Three servers with 1,024 partitions are saturated by the 4 million single-row requests, and the probe queues behind them.

## Long runs

`YearScenarioTest` simulates a year with the default settings: 12 maintenances, 365 loads and redeployments, expiry, and 8 replaced servers.
It loses no write, and the switchover's pause stays level. Only the records of loads and role changes still grow, towards their limits.

`benchmarks/ageing --minutes 105` ran 3 + 3 servers with TLS and heaps of 512 MiB, on 32 cores with a load average of 15 to 692. It had 34
switchovers, 36,600 loads into a table with a TTL of 4 minutes, 1,047 temporary tables, and clients that were closed or killed. No checked request failed, and none of
13 million checked writes was lost. This is one run, of a build without failure detection and hedging. Each resource is that of the process that used the most.

| median (maximum) | until minute 34 | until 72 | until 106 |
| --- | --- | --- | --- |
| writes refused in a switchover, ms | 198 (225) | 201 (2,957) | 206 (245) |
| longest write wait, ms | 294 (554) | 303 (3,930) | 308 (846) |
| server's live heap, MiB | 36 (42) | 47 (102) | 89 (95) |
| of which client cursors | 2.1 (3.8) | 6.0 (7.5) | 7.5 (7.7) |
| of which load cursors | 4.5 (8.2) | 9.5 (9.8) | 9.6 (9.8) |
| native memory, MiB | 393 (398) | 406 (417) | 417 (438) |
| open files | 375 (438) | 223 (423) | 213 (428) |
| stored files | 239 (282) | 80 (269) | 66 (280) |
| disk, MiB | 266 (296) | 258 (307) | 258 (311) |
| role store member's live heap, MiB | 27 (32) | 37 (40) | 40 (41) |
| role store member's disk, MiB | 84 (93) | 114 (136) | 124 (130) |

Cursors, heaps and files are level after the clients' retention of one hour. The heap steps up when flushes first fall behind: the row store
keeps up to three write buffers, each a sixteenth of the heap. In a run of 38 minutes, the allocated native memory was level from minute 7. The resident
memory grew as glibc's 200 arenas fragmented, as in the table. A node limits them to four. With that limit, in one run of 71 minutes on 8 cores,
the native memory was level from minute 21, at 328 to 358 MiB.

## Backup and restore

Measured with `benchmarks/backup` on 3 + 3 servers with TLS, 16 partitions and 70 ms between the sites, all on 32 cores of an AMD EPYC. The location is a local directory.

`benchmarks/backup rates --row-count 3000000` has rows of 170 bytes, which take 57 in the backup. Each time is that of the whole command, until the Standby has the rows.

| step | rows/s |
| --- | --- |
| `baton load`, in warm servers | 583,000, 591,000 |
| `restore`, from a base copy | 684,000, 699,000 |
| `restore`, from the stream | 718,000 |
| `backup start`, of which about 3 s are fixed waits | 455,000 |
| `backup verify` | 1,511,000 |

With MinIO on loopback, 1 million rows and all processes on 3 shared cores, four restores ran at 159,000 to 210,000 rows/s, and two loads at 158,000 and 163,000. `backup start` took 21 and 25 s there,
of which about half preceded the first upload of rows. AWS itself has not been used.

`benchmarks/backup latency` offers 45,000 single-row writes and 15,000 bulk rows a second. With a backup, every partition makes a base copy every 20 s, to a directory in memory.
Three runs each, alternately; the host took CPU time from the first two without a backup, and from the first with one.

| | write p99, ms | the restore point's highest age, s |
| --- | --- | --- |
| without a backup | 30.3, 13.5, 12.0 | |
| with a backup | 70.7, 14.1, 13.9 | 13.9, 18.8, 17.5 |

At full size, with one MinIO server of 8 cores beside the Standby, one run each:

| step | result |
| --- | --- |
| `backup start`, with 40 million rows | 25 s |
| write p99 at the full load: without; with the backup | 260; 199 ms. The hosts' noise is larger than any effect. |
| the backup's threads | 0.03 cores on a Standby server, and 0.01 on an Active one |
| the restore point's age after that load | 16 s |
| `restore` of 26 million rows, from 5.8 GB of base copy and stream | 33 s, with 1.5 million rows/s and 330 MB/s while all servers worked |

Extrapolated, not measured, for 30 TB in rows of 220 bytes on 40 servers per cluster:

| | estimate | basis |
| --- | --- | --- |
| a base copy | at least 3.1 hours | 750 GB per server at `snapshotBytesPerSecond`, 64 MiB/s, which base copies have to themselves |
| a restore of the base copy | 4 hours, if the servers are the limit, and 25 at the rate of the one MinIO server | 230,000 rows/s per server, as above, where each had about 5 cores and all rows fitted in memory |
| the same, if the link between the sites is the limit | 2.2 hours at 10 Gbit/s | 10 TB after compression. Take the Standby offline to restore without it. |
| each hour of the stream since the base copy, at 800,000 rows/s | 5 minutes more | the same rate per server |
| S3 requests with 1,024 partitions | 70 uploads and 50 listings a second | the default intervals |

A restore of one table reads only its parts of the base copy, but the stream of all tables.

## Conditional and partial writes

`benchmarks/updates --seconds 2`: three servers per cluster and 100 Java clients on one machine with 32 vCPUs, TLS, 16 partitions, rows of about 190 bytes, all in memory.
Medians and ranges of three alternating rounds of closed loops. "Others" are 2,000 plain writes a second to other keys of the same table.

| requests | in flight | thousand per second | p50, p99 ms | others' p99, ms |
| --- | --- | --- | --- | --- |
| plain put | 3,200 | 292 (286-297) | 8, 34 | 34 (33-34) |
| put if absent | 3,200 | 145 (137-149) | 16, 58 | 43 (37-45) |
| patch of a stored row | 3,200 | 134 (125-140) | 18, 60 | 46 (45-47) |
| the same, if a column is equal | 3,200 | 130 (129-140) | 16, 67 | 47 (47-49) |
| put with a version column | 3,200 | 221 (209-249) | 12, 36 | 36 (35-37) |
| atomic write of 5 rows | 3,200 | 119 (63-121) | 24, 118 | 134 (69-261) |
| plain put, from one client | 3,200 | 145 (96-200) | 19, 63 | 38 (14-55) |
| put if absent, from one client | 3,200 | 116 (95-149) | 26, 60 | 27 (18-27) |
| plain put | 100 | 31 (26-37) | 3.0, 13 | 13 (8-21) |
| put if absent | 100 | 27 (24-38) | 3.1, 9 | 8 (5-9) |
| compare-and-set, all on one key | 100 | 41 (39-42), answered | 2.1, 5 | 9 (7-13) |
| query of one key | 1,000 | 250 (201-262) | 3.4, 14 | 19 (13-23) |
| `queryMany` of 20 keys | 50 | 13 (10-14) | 3.4, 10 | 8 (6-22) |

`benchmarks/interfaces --small-only --rows 2000` sends one request at a time to a new pair, in this order, so the later ones meet warmer JVMs:

| interface | put | if absent | patch | version column | 5 rows, atomic | query of 20 keys |
| --- | --- | --- | --- | --- | --- | --- |
| HTTP, ms | 4.8 | 4.6 | 3.5 | 2.5 | 2.3 | 3.9 |
| command, s | 0.83 | | 0.90 | | 0.85 | 0.88 |

## Range deletes

Over HTTP on a local pair, with 3 cores of an AMD EPYC virtual machine for all processes:

| request | ms |
| --- | --- |
| delete a parcel of 8 rows; of 300,000, three times each | 4.0-6.3; 4.3-5.7 |
| the next query of that parcel, whose rows are still in the write buffer | 3-7; 71-85 |
| a query that passes 1; 1,000; 3,000 range deletes, median of 100 | 2.0; 3.9; 9.0 |

## Queues

Behind 2 million tombstones, a repeated query for the first 10 rows takes about 1 ms. The first one takes about 2 s.

## Change feed

`benchmarks/changes --partitions 64 --heap-mebibytes 4096` measures one `baton changes` on the slice with TLS, on 32 cores of an AMD EPYC for all processes. The rates include the command's start.

| | result |
| --- | --- |
| 3 million loaded rows of 190 bytes from the log; three reads | 487,000, 647,000 and 704,000 rows/s |
| the same rows with `--start copy`; one read | 555,000 rows/s |
| 3.6 million rows of the main job from the log; one read | 411,000 rows/s |
| from a write's acknowledgement to its line, idle; 1,125 writes | p50 90 ms, p99 107, maximum 112 |
| the same under the main job's 67,500 rows/s, which a second consumer follows | p50 124 ms, p99 176, maximum 206 |

## HTTP

Measured against one server of a default `bin/baton local up`, with closed-loop keep-alive connections, skewed keys and
rows of about 190 bytes, for 4 s after a 2 s warm-up. The machine was a 32-core AMD EPYC that other jobs kept at a load
average above 30, so the figures vary from run to run.

| requests | connections | rows/s | median latency |
| --- | --- | --- | --- |
| one row | 1 | 400 to 670 | 1.4 to 2.2 ms |
| one row | 128 | 12,600 to 18,100 | 7 to 10 ms |
| arrays of 1,000 rows | 8 | 174,000 to 550,000 | 13 to 40 ms |
| CSV chunks of 1,000 rows | 1 | 91,000 to 114,000 | 8 to 10 ms |
| CSV chunks of 20,000 rows | 1 | 295,000 to 340,000 | 53 to 61 ms |

One thread per server handles HTTP, so spread single-row traffic over all servers.

## Loading files

These are for 5 million rows of six columns (476 MB as CSV, 801 MB as JSON Lines), on a 32-core AMD EPYC that other jobs
kept at a load average of 12 to 34.

| Step | Rows per second |
| --- | --- |
| Parsing CSV | 1.0 to 2.3 million |
| Parsing JSON Lines | 2.0 to 2.5 million |
| Parsing CSV on 2 cores | 0.7 million |
| `baton load scans scans.csv` into `baton local up`, until the Standby has every row | 0.5 to 0.9 million |

In the last case, all six replicas share the machine and one disk. One thread splits the files of a load, so for more
throughput, run several loads with different files.

## Inbound links

These are counts for one table from 64 to 1,024 partitions, in the simulator:

| traffic | requests per second |
| --- | --- |
| idle: empty batches | 102 |
| always: reads of the Standby's cursors | 102 |
| always: probes of the Active | 2 for each source server |
| 102,400 rows per second: batches | 3,900, of 26 rows each |

```sh
mvn -pl baton-verification -am test -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest='LinkScenarioTest#requestRate*' -Dbatondb.link.fullScale=true
```

## Time to live

Process CPU in µs on one replica, including compaction and JIT compilation, for 10.5 million rows of 220 bytes in 64
partitions. Three runs each, on 8 cores of an AMD EPYC virtual machine. With a time to live, half of the rows
have expired by the end. A look-up reads the 8 rows of a uniformly chosen parcel, from the page cache, in batches.

| table | per written row | MiB on disk | per look-up | per look-up of an absent key |
| --- | --- | --- | --- | --- |
| no time to live (3 cores of a busy machine) | 1.6-1.9 | 1,396 | 24-33 | 10-16 |
| by write time | 3.8-4.7 | 486-487 | 29-35 | 7-10 |
| by a column outside the key | 4.1-4.5 | 483-499 | 21-27 | 3-7 |

```sh
mvn -q -pl baton-storage -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xmx1g --enable-native-access=ALL-UNNAMED \
    -cp "baton-storage/target/classes:baton-storage/target/test-classes:$(cat baton-storage/target/classpath)" \
    io.batondb.storage.rows.RowStoreBenchmark "$(mktemp -d)" 1310720 32768 write   # or none, or column
```

The first table has not been merged yet. The other two were measured with merges after 12 flushes instead of 48, so they are upper bounds for writes. The scale model has the costs of a large store.
`TablesBenchmark`, with the same class path and a directory as its first argument, measures many tables and overwrites:

| workload | further arguments | per written row | MiB on disk: afterwards; highest |
| --- | --- | --- | --- |
| 200 tables with different times to live | `200 write 8000000 1 250000` | 2.9-3.3 | 1,081 |
| the same, after their runs have been unpacked; one run | `200 write 30000000 1 250000` | 4.8 | 4,029 |
| three loads of the same keys, at 150,000 rows/s | `1 none 1000000 3 150000` | 9.1-11.7 | 93-102; 298-345 |

Nothing slows a load for the removal of overwritten rows, so a faster one reaches a higher peak.

## TLS

CPU of a server's I/O threads, measured with an echo server on 4,000 connections, on a shared 32-vCPU machine. The thread
that runs Raft does no client's TLS, unless `ioThreads` is set to 0. [The journal](security.md) has the method.

| | per 200-byte request | per new connection, on all threads |
| --- | --- | --- |
| plaintext | 20-21 µs | 0.2 ms |
| TLS, BoringSSL | 30-35 µs | 1.8-2.0 ms |
| TLS, JDK | 33-39 µs | 5.4-5.5 ms |

## Slow-write reports

A fast write allocates no object for this, and its response grows by one byte; a slow one's by 33. The server's timer takes
16 ns per write in records of 32 writes, and 55 ns in records of one. Each pass over a replica also reads the clock, in 30 ns.
A client without a listener measures nothing. With one, `bench` used 0.2% to 4.3% more CPU per row, in three runs on 4 shared cores.

## Many clients in one process

With 6 servers, 3,000 clients on 4 threads used 18,113 file descriptors and 93 MB of heap.

## Failover

| east, when the command starts | writes refused after the role change begins | first write on west after the command's launch |
| --- | --- | --- |
| silent since that moment | 2.5 to 3.8 s | 5.0 to 5.3 s |
| silent since that moment, with the role store's leader | 2.3 to 3.3 s | 5.2 to 5.5 s |
| silent for 10 s, with the role store's leader | 0.2 to 0.3 s | 1.8 to 2.3 s |

These are ten runs on `local up` with a 70 ms round trip and no other writes, on a heavily shared machine, where the
command's JVM takes about 2 s to start and connect. The site was cut with `local link --cut`, a few tenths of a second
before the launch. If east is still running, or last renewed a lease in the role store, the whole 5.35 s begin with the role
change, and the first write comes 7 to 9 s after the command's launch.

## Power loss

On virtual machines of 3 cores under 10,000 writes/s, all partitions took writes 8.7, 9.0 and 11.3 s after the second server's start, and without the Standby after 11.5, 12.4 and 12.8 s.
The process took 4.6 to 7.9 s of that to open its port, without a class data archive. [The journal](intact-majority.md#power-loss-on-separate-machines) has the method.

## Rolling upgrade

One run on the slice, with its full load from 300 clients and 32 cores of an AMD EPYC for all processes, had no failed or lost write. Its two builds had the same feature levels;
`RollingUpgradeProcessTest` raises the level, at a low load.

| procedure | longest wait, ms |
| --- | --- |
| a server at a time | 124 |
| a cluster at a time: back; forward | 477; 454, both in the switchover to servers that had just started |
| the role store's members and the linked cluster | 72 |

## Conversion of the row files

The conversion ran at 100 MB/s on three cores of an AMD EPYC virtual machine.

## The differential test against Cassandra

With `-Dbatondb.cql.firstSeed=2000 -Dbatondb.cql.seedCount=200`: Of those 200 seeds, 199 agree. In seed 2132, Cassandra returns rows outside two bounds of different lengths. A seed has 300 requests: 80% succeed, 16% are mistakes, and 4% are refusals,
which Cassandra does not get. One in a thousand has a mistake that only BatonDB reports, or reports first.

## The random fault test under heavy load

On 16 shared cores, `RandomFaultProcessTest` for 30 minutes with seed 90417, TLS and 30,000 rows/s passes in 51 minutes with its audits. It runs 75 rounds with 16 forced failovers, and checks
44 million writes and 794,000 reads. The heavy load averages 23,700 rows/s, because its clients wait during faults.

## Audits and seeds

| run | commit | load | result |
| --- | --- | --- | --- |
| Five fault histories on real processes, without TLS, by an independent tester (a model) | `3ce4635` | 655,000 writes, 984,000 reads, 68 switchovers, 16 failovers, 120 emulated power losses | no violation |
| Eleven switchovers and a failover in one run of `bench`, on all write paths with TLS | `f2dd084` | 1.1 million writes | none lost outside the loss report |
| The test suite's 1,024 simulator seeds of all accidents, and 1,024 without | `28d6822` | 2,784,401 writes, 1,917 failovers | no violation |
| 3,600 other seeds | `37b9cfb` | | three failed: two through wrong checks, and one through a bug that is fixed |
| About 17,000 other seeds with accidents | `3f07856` to `4f47a36` | | eight failed: four through wrong checks, and four through [bugs that are fixed](random-seed-failures.md) |
| 3,000 other seeds of all accidents | `56145a1` | 4,783,548 writes, 2,977 failovers | no violation |
| 51,000 other seeds, of which 39,000 with all accidents | four, from `bda825a` to `7dc9cba` | | 16 failed: 13 through wrong checks and bugs that are fixed, and [three are open](random-seed-failures.md) |
| Six power losses of the Active [on separate machines](intact-majority.md#power-loss-on-separate-machines), three with the Standby down | | 2,125,416 writes | none lost, and no report |

Scenarios that were aimed at the code still found bugs in the same commits; known issues lists the open ones.
[The journal](audit.md) has the methods of earlier audits.

The other processes ran on one machine. Earlier power losses on separate machines were at [`11e6095`](audit.md#the-audit-of-the-waiting-catch-up) and
[`741114a`](audit.md#the-audit-of-the-bulk-throttle).
