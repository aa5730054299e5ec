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
