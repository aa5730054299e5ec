# Cursors

## Problem

With 1,024 partitions on three servers and 1 GB of heap, the 4,761st short-lived client ended all six servers, and ended them again at
each restart. A cursor took 144 to 288 bytes in its hash table for an hour, and each checkpoint encoded all of them. Loads and named
producers stopped at 100,000 per partition, whatever the heap.

## Options

Ten redeployments of 4,000 clients are 41 million cursors on a server with 1,024 replicas, and 3.1 million with 77. Only the chosen
design was built; the other figures are computed.

| design | 1,024 replicas | 77 replicas | objection |
| --- | --- | --- | --- |
| hash table, as before | 9.7 GB | 708 MB, measured | |
| compact entries alone | 1.1 GB | 128 MB, measured | Not a bound. |
| release when a client closes | as before after a crash | as before after a crash | 1,024 more commits per client. |
| idle cursors in the row store | a cache | a cache | Admission and applying would wait for reads. After a crash the rows are ahead of the state, and a rewind would have to revert them. |
| **compact entries, and release of the longest idle ones when memory is scarce** | 67 MB packed, measured | as compact alone | A client's retry after an idle minute can get an unknown outcome. It is never applied twice. |

The row store remains the only design in which named producers are limited by the disk instead of the heap.

## Design

- Cursors in use stay in the hash table. Idle ones move into immutable blocks, with one word of Bloom filter per eight entries. Pages by hash
  were rejected: 4,000 active clients among 40,000 would modify every page between two checkpoints.
- Packing is local and changes no response. A release is part of a horizon record, so every replica of both clusters derives the same cursors.
- Heartbeats carry each server's budget per replica, and leaders use the lowest. Sending the usage instead would let a Standby that cannot
  receive the releases block the Active's new clients.
- A load that wrote after a cut with a version from before it is not released, because a loss report needs its cursor to decide a tie.
- A named producer kept 32 receipts in every partition, although its home partition verifies only the last 32 of all. The home partition now
  returns its limit, and the row's partition drops what is older: about 46 instead of 900 bytes per cursor.
- A state can exceed a frame, so snapshots, cut states and the log carry it in pages.

## Measurements

`CursorTable` alone, with 77 tables of 4,000 active clients; three alternating runs, in CPU time, on a 32-core machine at a load of 55.

| idle clients per table | version | ns per batch | heap | root of a checkpoint | its encoding |
| --- | --- | --- | --- | --- | --- |
| 0 | before | 141, 213, 226 | 57 MB | 18 MB | 10 to 11 ms |
| 0 | after | 190, 213, 237 | 57 MB | 18 MB | 11 to 14 ms |
| 36,000 | before | 215, 237, 264 | 708 MB | 187 MB | 134 to 145 ms |
| 36,000 | after | 170, 193, 208 | 128 MB | 18 MB | 11 to 20 ms |

Real processes on the same machine, at a load of 55 to 330, with three servers per cluster and 1 GB of heap each:

| run | result |
| --- | --- |
| 40,000 clients of 2,000 rows in 22 minutes, 1,024 partitions | No failed row. A probe's write p99 was 246 to 475 ms, worst in the first tenth. |
| 1,010,000 named producers that write one key | No refusal; 19 MB after 200,000. The next switchover refused writes for 262 ms. |
| 44,000 finished loads, 16 partitions | Their cursors took 19.6 MB, just below the size at which they are released. |

A million loads were run only in `CursorMemoryTest`.

## A smaller heap at a restart

A release needs a running leader, so a server must load its cursors before it can drop any. It now adds up the stored states as it reads them, and refuses to start if
they exceed half of the heap. With 250 MB of states, `-Xmx256m` was refused within 5 s, and all six servers started and took writes with the 536 MiB that the message named.
