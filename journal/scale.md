# What grows with 80 servers and 4,000 clients

[docs/sizing.md](../docs/sizing.md) has the machines and the current figures. Each comparison here is one run per
version, not three alternating ones.

## Role records to every client from every server

A switchover changes the role record three times. Every server pushed each version to every client: 960,000 messages
while writes wait. At half load, writes were refused for about 0.5 s, but waited for up to 5 s.

The first guess was cold code on the new Active. But the fourth switchover was as slow as the first, and the longest wait
depended on the clients' machine, from 1.2 to 5.0 s. Each of those received 42,000 extra packets through a tunnel that
is near its limit at 29,000 requests per second.

| option | result |
| --- | --- |
| every server pushes at once | refused 459, 376, 695, 464 ms; longest wait 4,992, 2,930, 4,772, 3,456 ms; p99 1,800 ms |
| a client picks 3 to 5 servers per cluster; the others send only the latest version, spread over 5 s | chosen: refused 481, 433, 343, 271 ms; longest wait 1,058, 958, 838, 625 ms; p99 484 ms |
| each server pushes to a random tenth of its clients | not built: 1.5% of the clients would get nothing from a cluster |
| the other servers never push | not built: a client whose sources are dead would never learn |

Clusters of up to 5 servers are unchanged. The second run also had other commits of the same half hour. The wait is still
above 500 ms. It includes a round trip of 70 ms to west and the resending of half a second of requests.

## Throughput against cluster size

The first measurement gave 75% of linear at 10 servers and 49% at 40, with 500 writes in flight per server. **That method was
wrong.** Nothing was saturated at 3 servers: the owner thread was 54% busy, and the rate was the concurrency divided by the
tunnel's latency. With 4,000 in flight, 3 servers take twice as much, so the honest ratios are worse: 75% and 27%.

**Wrong guess: Raft messages spread over more peers.** The placement is a ring, so a server has four Raft peers at any size.
Packets per second on one Active server, at 16,500 requests/s, from the sockets' counters:

| servers | with clients | inside the cluster | to the Standby | server CPU per write |
| --- | --- | --- | --- | --- |
| 3 | 38,700 | 5,100 | 630 | 133 µs |
| 10 | 47,200 | 7,400 | 750 | 139 µs |
| 40, with bulk and inbound rows | 59,000 | 7,200 | 1,500 | 148 µs |

What grows is the clients' share. With 4,000 clients and 40 servers a connection carries 4 requests per second, so each request
and response is a packet, and most get a separate TCP acknowledgement.

| design, 10 servers | 500 in flight | 4,000 in flight | p50 and CPU per write at 150,000 writes/s | kept |
| --- | --- | --- | --- | --- |
| ring, 1 ms event loop cycle | 201,000 | 446,000 | 18 ms, 139 µs | yes |
| disjoint copysets of 3, 3 and 4 servers | 215,000 | 406,000 | 20 ms, 140 µs | no: within the noise, and a rebuild has only two senders |
| 3 ms cycle, which halves the Raft packets | 182,000 | | 26 ms, 120 µs | no: it adds 7 ms |
| each client uses one server, which forwards in batches | | | | not built: with 39 peers, a 5 ms batch has 2 requests, which gives 3.9 packets per request |

The control, an epoll echo program with the same connections, sizes and replication packets, scales to 61% and 32%, with the
tunnel's thread at 89 to 98%. So no change of the server reaches 80% on these machines. But the product gets only 57% of the
control at 40 servers, against 67% and 82% at 3 and 10. That run was on a cluster that had already moved hot partitions. We did
not separate that from the hosts' withholding of CPU, which hits the product's three dependent threads harder than the control.

The control's first run at 40 servers was invalid: its connections were not open at the start, and the benchmark still scanned.

## Drain notices from every server to every server

At 80 servers the longest wait in a switchover was 1.59 times that at 3. Each Standby leader told all 79 other servers of its
drained partitions, although only the controller uses that. One cluster, with the variant toggled after every two switchovers:

| notices go to | writes refused, ms | longest wait, ms |
| --- | --- | --- |
| every server | (486, 384), 343, 264, 313, 283 | (837, 621), 408, 360, 358, 447 |
| the two lowest live servers | (383, 258), 269, 205, 295, 233 | (601, 347), 350, 331, 365, 323 |

The second is chosen, for about 50 ms. After 500 ms the notices go to everyone, because a leader that misses the controller's
heartbeats would otherwise cause a rollback. The figures in parentheses show the larger cause: at this load, 80 servers never
reach the log size that starts the rehearsal, and were still compiling. With both changes the ratio is 1.31.

## Snapshots

A server sends at most 64 MiB/s to each cluster. The delay is on the sender, after the page is read, because only then is its size
known, and the receiver already waits for each page. A replica that catches up from the log is not limited.

That did not protect the receiver. While a server with an empty disk copied 18 GB, the write p99 was 576 ms and the longest wait
2.8 s. It leads the partitions that it has finished, and snapshots filled its write buffers to the level at which applying stops.
Snapshots now wait one buffer earlier: 33 ms and 122 ms, with a rebuild of 373 s against 397 s. The receiver also had zstd and
paced compaction in the second run. `verify` was stopped after 94 of 146 million rows, with no difference.

Filling those servers found [a stall behind compactions](compaction-stalls.md).

## Waits after the failover

At 60% of the load, the longest wait per second was 2 to 10 s during most of the 45 s after the old Active returned. There was no
profile, so this is from the servers' logs, the collector's logs and the benchmark's histograms.

**Wrong guess: the old Active's return.** The waits began before it. Six seconds after the promotion, the balancer started to move
hot partitions in the new Active, and those snapshots did not finish:

| | after the failover | earlier runs on the same servers |
| --- | --- | --- |
| sessions per snapshot | 67 for 13 snapshots; at most 14, over 50 s | at most 3 |
| allocation on the busiest receivers | 600 to 1,250 MB/s, for up to 30 s | |
| allocation on the median server, between its saves | 110 to 130 MB/s | 60 to 110 MB/s |

Two faults formed a loop. A save encoded the state of all 77 replicas in one task of the owner thread. The sender closed a snapshot
when its receiver was silent for one election timeout. The next session dropped the partial keyspace, and a drop starts a save.
Seven of the moving partitions also changed their leader.

The state was large because seven runs of 4,000 clients had left up to 28,000 cursors per partition, and a forced activation keeps a
second copy for the rewind. Encoding 77 states on an otherwise idle JVM:

| cursors per partition | states | allocated | CPU of the one task |
| --- | --- | --- | --- |
| 4,000 | 18 MiB | 85 MiB | 22 ms |
| 28,000 | 131 MiB | 637 MiB | 190 ms |
| 28,000, after a failover | 263 MiB | 1,362 MiB | 300 ms |

In the run, page faults, collections of up to 0.5 s and withheld CPU came on top. The periodic saves are probably also why an
undisturbed second had waits of 220 to 450 ms.

| change | result |
| --- | --- |
| encode 1 MiB, or one state, per task (`PendingSave`) | p99 186, 184 ms before and 119, 119 ms after; longest wait 425, 442 ms before and 178, 219 ms after |
| an open snapshot outlasts 10 s of silence | in the simulator, a pause of 5 s restarted the snapshot with each of three seeds, and now with none |
| save only the cursors that changed | not built: it changes the disk format |

The first row is from four alternating runs on the 3 + 3 virtual machines, with 28,000 cursors after a failover, 15,000 writes/s, and
70 ms between the clients and the Active. A state is now older than the rows that are saved with it, which a replay tolerates. A
replica that drops a keyspace in between is encoded again, because the drop becomes durable with the same save.

With both changes, the slice's longest wait during the return and the `rejoin` was 815 ms. Three servers move no partitions, so
**the loop itself was not reproduced**, and the old build did not run that failover.

| other suspect | finding |
| --- | --- |
| the export and the rewind of the tail | 10,591 rows in all; too few |
| clients that reconnect, or follow stale leaders | not the main cause: outside the failover itself, few writes waited for over 2 s, and all 40 client machines had the same waits in the same seconds |
| the clients' collector | at most 165 ms on the machine that was checked |
| the rewind's transfer of the cut's state | not excluded: 1.8 MB for each of 1,024 partitions at once, by calculation. The old cluster's collections took up to 0.9 s in the next 8 s. It is unchanged. |
| waits of 5 to 9 s for writes that were due 3 to 8 s after the promotion | not explained; they overlap the failover's backlog, collections of up to 1.3 s, and the first snapshots |

## The slice, and the tunnel's limit

[slice-runs.md](slice-runs.md#earlier-runs-without-tls) has the figures. Three servers with 4,000 clients have as many
client connections to each server as 40, and the same rate on each connection.

- **Wrong guess: more peers need more packets.** The control needs 57,000 packets/s per server at both sizes. What grows is the
  tunnel's cost per packet: 61% of its thread against 76%. The two sizes ran on different machines, hours apart.
- BatonDB needed 68,000 at 40 servers and 57,000 in the slice. The difference is the server's separate acknowledgements, 13,700
  against 800 per second. Probably a response that takes over 40 ms misses TCP's delayed acknowledgement, so a backlog adds packets.
- **An earlier figure was wrong.** 170,000 packets/s came from the kernel's totals, which include the tunnel's own connections.
- Sharing clients is the setting that lowers the packets: 3.5, 3.1 and 1.7 per request with 3,996, 300 and 12 clients. Halving them
  lowered the tunnel's use only from 61% to 57%, and the p50 stayed at 10 ms. With 300 clients, four switchovers had longest waits of
  277, 322, 219 and 310 ms.
- The control's first run had a p99 of 174 ms, and the faster ones after it 19 and 24 ms. We did not find out why. Its run with
  12 clients completed only 78% of its rate, and is not used.

## Open at 40 + 40 servers

- The runs had huge pages without pre-touching, a default for half an hour. We read the collector's logs only after the machines
  were gone: pauses reached 1.3 s, above the election timeout. They may explain much of what follows, and of the 40-server rate.
- At the full load, a few writes that were due in the last 5 s waited for up to 25 s, while the benchmark's scans had begun.
  Retransmission backoff in the saturated tunnel is a guess; there is no packet trace.
- The balancer moved hot partitions while the link was cut. The Standby then needed a snapshot of one partition, probably because
  its new leader had no older log. With partitions of 29 GB, that would delay a switchover by minutes. The set of hot
  partitions now stays as it is while any partition's lag is unknown or above 2 s. Only a unit test covers that.

## Topologies

A topology has about 30 KB, and changes every second during a rebalance. Pushing it cost 80 x 4,000 copies, about 10 GB,
by calculation. Servers now push its version, and a client fetches it from a random server at its next tick. The delay
spreads the fetches; otherwise all clients would ask the controller, which knows first. The gain was not measured alone.
The catalog is still pushed by every server, because only an operator changes it.

## Suspects that were left

| suspect | finding |
| --- | --- |
| heartbeats of 77 Raft groups and to 79 peers, heartbeat records, progress announcements, ticks | 0.1 cores of the owner thread when idle; the tunnel takes 0.35 for those packets |
| a connection from each client to each server | 4,500 open files; threads stay below 50 |
| 4,000 clients reconnecting at once | no Raft term changed; writes waited for up to 6 s |
| status reports as JSON | five statuses per second from three processes ran during every measurement; not measured alone |

## Other findings

- One of 80 servers halted when a table was dropped during the compaction of its column family. RocksJava cannot map the
  status "column family dropped", and throws `IllegalArgumentException` in place of `RocksDBException`.
- Each benchmark worker scanned the rows of all workers, so each now has its own table.
- A worker's share of the bulk rate gives chunks with less than one row per partition. One process runs the whole load.
- First touches of memory are expensive on these machines. 3 + 3 servers went from seconds of backlog to a p99 of 70 ms at
  30,000 writes/s with `AlwaysPreTouch`, huge pages, a small young generation and more generator threads, changed together.
- With a 3 GiB heap, the parallel collector's full collections took 106 to 231 ms at the full load.
- The rewind in a `rejoin` has one look-up in flight per partition, across the link. That probably explains its 35 s.
