# The HTTP gateway

## Problem

HTTP must obey the same fence as every other path, must not forward to the other cluster, and takes 16 MiB bodies from
anyone who can reach the port. The owner thread runs Raft for every partition, and an exception on it halts the server.

## Decisions

- **The gateway is a client.** It uses the client's core over a router pinned to its cluster, and reaches even its own
  server through a socket, so it adds no admission path. The first plan ran it on the owner thread. That was dropped
  before it was built: rendering a page or 100,000 receipts would delay heartbeats, and a defect would halt the server.
  It has one thread, and a pool for bodies above 16 KiB. At 10,000 single rows/s that thread used half a core. In a profile,
  `send` was its main cost outside `epoll_wait`, and no Java method had more than 2 samples.
- **One request at a time per connection.** Running pipelined requests concurrently would let a read pass the write
  before it, and would hold many responses for a client that does not read.
- **A duplicate without a receipt is `CONFLICT`.** A partition treats every sequence up to the cursor as a duplicate, and
  a named producer may skip sequences. Answering 200 would acknowledge a write that was never applied.

## Chunks waited for the role store

The expected bottleneck was parsing. It was not: a chunk of 1,000 rows took 160 ms with an idle CPU. Each chunk read its
load's record linearizably, which is two round trips of 70 ms, and a load's chunks are sequential.

The record has the row version, which never changes, and whether the load is complete. Options:

1. Cache it for ever. Another server could then complete the load, and this one would still accept new chunks.
2. Read the local role store member without a quorum. The same, for a shorter time.
3. Cache it for 1 s, refresh it in the background, and let `complete` wait 1.05 s before it answers. Chosen: every chunk
   sent after that answer is refused, and the cost is one second per load. Only this option was built.

One connection, CSV rows of about 190 bytes, 3 + 3 servers 70 ms apart, on 32 cores with a load average of 32. The two
builds ran alternately, 4 s each after a 2 s warm-up. The second build also had a few minutes of unrelated commits.

| rows per chunk | without the cache, rows/s | with it, rows/s |
| --- | --- | --- |
| 1,000 | 6,500; 6,250; 6,000 | 114,000; 100,750; 91,250 |
| 20,000 | 100,000; 100,000; 95,000 | 340,000; 305,000; 295,000 |

A loader that sends a chunk less often than once a second still pays the two round trips.
