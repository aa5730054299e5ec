# Earlier comparisons with Cassandra and PostgreSQL

The [current figures](../docs/performance.md) replace these.

`benchmarks/peers/` runs Cassandra 5.0.9, PostgreSQL 18.6 and BatonDB on the same 16 cores, with the same workload and
durability.

## Ratios

There are three rounds. Each ratio divides BatonDB's rate by a peer's. The headline uses the highest rate that the
peer ever reached, in the [runs below](#runs) or in [earlier ones](#earlier-runs-of-the-peers). Nothing is extrapolated.

| workload | peer | to its highest rate, per round | to its rate in the same round | target |
| --- | --- | --- | --- | --- |
| single rows, 4 clients, 16,384 in flight | PostgreSQL, the faster one | **11.7; 15.0; 13.7** | 14.2; 21.5; 14.4 | 10: met |
| single rows, 4 clients, 8,192 in flight | PostgreSQL | **10.1; 12.7; 12.5** | 12.2; 18.2; 13.1 | 10: met |
| single rows, 256 clients | PostgreSQL | **5.9; 8.0; 8.2** | 7.1; 11.4; 8.6 | 10: missed |
| single rows, 4,000 clients | PostgreSQL | **2.8; 3.2; 3.8** | 3.4; 4.6; 4.0 | 10: missed |
| bulk load | PostgreSQL | **2.1; 2.9; 2.9** | 2.1; 3.5; 2.9 | 2: met |
| look-ups, 2,048 in flight | Cassandra, 512 in flight | **4.5; 6.0; 5.8** | 6.7; 7.9; 7.0 | 2: met |
| look-ups, 512 in flight | Cassandra | **4.1; 5.8; 5.5** | 6.2; 7.6; 6.6 | 2: met |
| look-ups, 10 clients, 8,192 in flight ([other runs](#look-ups-at-their-highest-rate)) | PostgreSQL, 64 in flight | **1.46; 1.44; 1.43** | 2.47; 2.39; 2.40 | 1.5: missed, and met in the same round |
| look-ups, 2,048 in flight | PostgreSQL, 64 in flight | **0.59; 0.79; 0.77** | 0.59; 0.99; 0.83 | |
| look-ups, 64 in flight | PostgreSQL | **0.25; 0.32; 0.31** | 0.25; 0.40; 0.34 | |

- On a [slower machine](earlier-performance.md#method), a round of `28db45b` missed the factor of 10 with 4 clients too: 9.2 and 9.5 times
  PostgreSQL's highest rate, 5.7 with 256 clients and 2.7 with 4,000. It loaded 785,000 to 827,000 rows/s, at 14.0 to 14.8 µs.
- BatonDB needs more requests in flight than the peers. Its rates were still rising at the highest concurrency tried.
- The target of 12 µs of server CPU per bulk row is missed in round 1, and met in the others.
- With 64 look-ups in flight, the median is 0.5-0.7 ms, against PostgreSQL's 0.2 ms. BatonDB confirms its leadership with
  a majority before it answers; PostgreSQL's primary does not.

## Runs

A round runs PostgreSQL, Cassandra and BatonDB (`11e6095`, with `benchmarks/jvm-options.sh`), in that order, on cores 0-15 of a virtual machine
with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk. Nothing else ran in it, and its vCPUs waited for the shared host for at most
34 s in total per system and round. No measurement had a failed request, a lost write or a wrong read.

BatonDB's lag p99 was at most 126 ms, and 432 ms during the bulk load.

| system | per s, in each round | p50 ms | p99 ms | server µs each |
| --- | --- | --- | --- | --- |
| **single rows** | | | | |
| BatonDB, 4 clients, 16,384 in flight | 526,056; 673,314; 613,747 | 23-29 | 55-67 | 16.6; 12.9; 14.4 |
| BatonDB, 4 clients, 8,192 in flight | 453,396; 568,942; 559,927 | 13-16 | 33-48 | 19.3; 15.1; 16.1 |
| BatonDB, 256 clients, 8,192 in flight | 262,747; 357,372; 365,343 | 22-29 | 43-68 | 32.5; 23.6; 22.9 |
| BatonDB, 4,000 clients, 8,192 in flight | 124,979; 143,349; 169,409 | 46-63 | 97-121 | 56.5; 46.1; 36.9 |
| PostgreSQL | 37,132; 31,338; 42,611 | 4.4-6.0 | 25-32 | 260; 327; 229 |
| Cassandra | 29,755; 29,872; 31,601 | 61-66 | 138-162 | 380; 380; 352 |
| **bulk rows** | | per request | per request | |
| BatonDB | 874,906; 1,217,331; 1,214,054 | not recorded | not recorded | 13.6; 9.7; 9.6 |
| PostgreSQL | 411,163; 347,070; 413,276 | 625-718 | 916-954 | 25.2; 27.2; 21.3 |
| Cassandra | 109,032; 185,210; 187,987 | 40-71 | 158-208 | 102; 59.9; 59.5 |
| **look-ups** | | | | |
| BatonDB, 2,048 in flight | 180,939; 241,429; 234,602 | 8.1-11 | 16-22 | 18.5; 11.6; 13.2 |
| BatonDB, 512 in flight | 165,872; 232,792; 220,950 | 2.2-3.0 | 4.4-6.0 | 25.5; 16.0; 19.3 |
| BatonDB, 64 in flight | 77,004; 98,890; 95,958 | 0.5-0.7 | 2.5-3.0 | 66.1; 50.8; 52.9 |
| PostgreSQL | 305,776; 244,843; 282,376 | 0.2 | 0.7-0.9 | 31.4; 39.1; 33.6 |
| Cassandra | 26,875; 30,555; 33,329 | 13-17 | 57-59 | 254; 205; 184 |

### Look-ups at their highest rate

The four generator threads above limit BatonDB's look-ups. These three rounds ran only the look-ups, with `2ba38cbe`, on cores 0-15 of a slower
machine with 32 AMD EPYC vCPUs. No answer was wrong.

| system | per s, in each round | p50 ms | p99 ms | server µs each | client µs each |
| --- | --- | --- | --- | --- | --- |
| BatonDB, 10 clients on 10 threads, 8,192 in flight | 444,938; 441,803; 437,389 | 17-18 | 39 | 12.0-12.4 | 21 |
| BatonDB, 16 clients on 8 threads, 4,096 in flight | 300,719; 347,558; 346,009 | 11-13 | 25-27 | 15-18 | 23-27 |
| PostgreSQL, 64 in flight | 180,124; 184,787; 182,212 | 0.3 | 0.9-1.0 | 53-55 | 33-34 |
| PostgreSQL, 128 in flight | 169,954; 165,880; 153,672 | 0.7 | 2.0-2.3 | 58-61 | 36-43 |

BatonDB reaches that rate with 128 times as many look-ups in flight, and 60 times the median latency. PostgreSQL's pipeline mode was not measured for look-ups.

### Earlier runs of the peers

These are further rounds of the same scripts, and runs with nearly the same settings on a machine of the same type that had
other load. In the latter, PostgreSQL's remote replicas were 70 ms away, and a look-up returned up to 8 rows.

| highest per s | single rows | bulk rows | look-ups |
| --- | --- | --- | --- |
| Cassandra | 33,468 | 163,053 | 40,214 |
| PostgreSQL | 44,787 | 390,194 | 228,191 |

## Through Cassandra's driver

Both systems get the same [Java driver](../docs/cassandra.md), prepared statements and [method](#method), with TLS, alternately, on 16 cores of an otherwise idle machine with 32 AMD EPYC vCPUs.
BatonDB is `74cd1ea6`. No request failed, and no answer was wrong.

| workload, in flight | Cassandra, per s | BatonDB, per s | ratio, per round | p99 ms | server µs each | target |
| --- | --- | --- | --- | --- | --- | --- |
| single rows, 2,048 | 30,650; 29,947; 29,071 | 203,058; 226,489; 225,275 | **6.6; 7.6; 7.7** | 135-157 and 24 | 399-416 and 34-38 | 5: met |
| look-ups, 512 | 38,132; 38,550; 35,986 | 92,768; 87,964; 88,151 | **2.4; 2.3; 2.4** | 53-55 and 10-12 | 192-210 and 51-56 | 3: missed |
| look-ups, 2,048 | 42,648; 43,594; 41,269 | 113,056; 113,421; 117,971 | **2.7; 2.6; 2.9** | 93-103 and 38-46 | 171-175 and 43-47 | 3: missed |

The driver has one connection and one thread for each of the three local servers. At BatonDB's highest rate of look-ups, it takes 2.8 cores.

## Repeating it

The scripts need Linux, 16 cores, 64 GB of memory, 30 GB of disk, JDK 17 and 25, Maven, `micromamba`, `jq`, `openssl` and Debian's
`libjemalloc2` and `pgbouncer`. Cassandra comes from Maven Central and PostgreSQL from conda-forge. All servers listen on loopback
addresses, on ports 26100-26742.

```sh
export WORK_DIRECTORY=/var/tmp/baton-peers PEER_JAVA_HOME=/usr/lib/jvm/java-17-openjdk-amd64
benchmarks/peers/install.sh
for round in 1 2 3; do
  for system in postgresql cassandra batondb; do benchmarks/peers/run-round.sh "$system"; done
done
```

A round starts a new cluster, prints one line per workload and removes the cluster. `CPU_LIST` (0-15) selects the cores
and `NODE_CPU_LISTS` those of each Cassandra node. Cassandra's scheduler tuning needs root; PostgreSQL then runs as
`nobody`, who must be able to read `WORK_DIRECTORY`. Every setting is in `benchmarks/peers/systems/`.

`TLS=on` encrypts the client and replication connections of any system. Only BatonDB also checks client certificates.
`CONNECTION_COUNT` (1) sets the connections of Cassandra's driver to each server. `run-round.sh` has four further systems:

| system | runs |
| --- | --- |
| `batondb-cql` | BatonDB under Cassandra's driver and statements |
| `postgresql-pipeline` | `pgbench` in pipeline mode, with 2,048 and 8,192 rows in flight. Each row is a transaction. Only the row count is checked. |
| `postgresql-pooler` | 4,000 writers and 512 readers through four PgBouncer processes, which count as server CPU. Before PgBouncer 1.21, statements are parsed each time. |
| `postgresql-switchover` | 64 clients write `SWITCHOVER_RATE` (5,000) rows/s. A script pauses PgBouncer, stops the primary, promotes the remote replica and resumes. It prints the longest wait and the lost rows. The sites have no delay between them. |

## Method

The servers and the client share the cores and one disk. Each system has six replicas. It acknowledges a write after
fsync on 2 of the 3 local ones, and replicates to the other 3 asynchronously. All loops are closed, so latency is mostly
queueing. Server CPU is user plus system time, summed over the six servers.

Rows have about 200 bytes, and parcels 8 rows. Parcel ids arrive in random order, and 5% of the single-row writes go to
100 hot parcels. A look-up reads a random one of 32,768 preloaded parcels, and every answer is checked.

| | Cassandra | PostgreSQL | BatonDB |
| --- | --- | --- | --- |
| durability | `LOCAL_QUORUM`, group commit log | `ANY 1` of 2 synchronous standbys | Raft majority |
| delay to the remote replicas | none | none | 70 ms round trip, through a proxy on the same cores |
| writes in flight | 2,048 in one session | 256 on 256 connections, where its rate peaks | 8,192 from 4, 256 or 4,000 clients, or 16,384 from 4 |
| look-ups in flight | 512 in one session, `LOCAL_QUORUM` | 64 on 64 connections, on the primary | 512 or 2,048 from 4 clients, or 64 from 64; strong |
| bulk load | unlogged batches of one parcel, 1,024 in flight | `COPY` of 8,000 rows on 32 connections | one load, chunks of 8,192 rows from 4 threads |
| warm-up before the first measurement | 62 s | 5 s | 20 s |
| table when a write measurement starts | empty | empty | holds the warm-up's rows |
| writes read back | the last 256 requests | the last 256 requests | all |

No client merges rows: a single-row write is one request with its own acknowledgement. BatonDB's and Cassandra's clients
do put several requests of one connection into one system call, and PostgreSQL's does not. With 4,000 clients, about
two requests per client are in flight, so that gain almost disappears. All three servers share one fsync among many requests.

## Limits

- Measurements last 4-8 s, and the tables fit in memory. They do not show sustained compaction or vacuum.
- The peers' tuning was brief. Cassandra's SSTable import is not measured.
- Six replicas on one machine share cores and a disk, which a real deployment does not.
- BatonDB's role stores, link proxies and idle third cluster use the same cores, but are not in its server CPU.
