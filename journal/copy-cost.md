# What a copy costs the applications

## Problem

[Replicas moved as files](replicas-as-files.md), but a paced sender copied 131 MB/s, and the write p99 rose by 78%. The aims are 256 MB/s, which is 2 million rows of 128 bytes, and 20%.
All servers had shared one disk and its cores. **The question for separate machines:** how much do the lane, the page cache, the disk and the network each add,
and at what rate do a rebuild, growth and a copy over 70 ms run?

## What the code did with a page

| cost | change |
| --- | --- |
| The owner thread encoded and checksummed it, into a buffer that grew by copying. | The socket's thread encodes it. |
| A thread that serves clients compressed it again, and encrypted it. | The COPY lane has its own thread, and no LZ4. |
| On arrival it ended the inbox's round early, so requests shared fewer syncs. | It bypasses the inbox. The receiver's window bounds it. |
| It caused one request to the sender. | A request allows a quarter of the window. |
| It passed through both page caches, with a sync per MiB. | Direct I/O, and a sync per 8 MiB. `POSIX_FADV_DONTNEED` lost without a trial: on the sender it would also evict the blocks that look-ups had cached. |
| The throttle lost the time by which its timer was late. | 8 ms of credit. Not measured by itself. |

Copying 742 MB between three local servers left **1,267 MB** of their files in the page cache before, and **37 and 45 MB** after. In exchange, a sender reads from its disk even what is cached.

## Each cost by itself

Five servers of 6 cores with their own disks, TLS, 10 GB each, and 90,000 writes and 9,000 look-ups a second. Their row files were evicted every second. A patched build repeated each copy for ever,
and took its lane, its I/O and a fixed rate from the clock, in turns of 4 s. Two turns ran no copy, but a **control** in Python: zeros over plain TCP to the next server, or direct reads and writes of a file.
Each server both sent and received. Latencies are of `CopyClient.java`, over three turns each, or four for "both".

| | MB/s each way | write p50; p99 in ms | look-up p99 | log sync; quorum, mean ms | cores: owner; I/O; copy threads | tunnel's core |
| --- | --- | --- | --- | --- | --- | --- |
| no copy | 2 | 30; 61 | 61 | 1.7; 3.6 | 0.36; 0.20; 0.01 | 0.51 |
| control: disk | 250 | 31; 73 | 82 | 1.8; 3.8 | 0.36; 0.20; 0.02 | 0.50 |
| control: network | 169 of 250 | 37; 104 | 114 | 2.1; 5.7 | 0.35; 0.20; 0.02 | 0.67 |
| the old lane and I/O | 199 of 250 | 52; 129 | 128 | 4.0; 8.3 | 0.44; 0.63; 0.35 | 0.76 |
| only the lane | 186 of 250 | 49; 210 | 239 | 4.0; 10.0 | 0.36; 0.18; 0.66 | 0.75 |
| only direct I/O | 191 of 250 | 53; 109 | 108 | 3.7; 8.8 | 0.43; 0.63; 0.30 | 0.72 |
| both | 196 of 250 | 49; 175 | 165 | 3.3; 8.5 | 0.37; 0.18; 0.65 | 0.75 |
| both, half the rate | 116 | 37; 113 | 266 | 2.8; 6.3 | 0.37; 0.18; 0.47 | 0.65 |

- The lane removes a copy's whole load from the owner and I/O threads. **It did not lower the latency here**, and its p99 was the worse one. A single turn's p99 varied by a factor of two.
- The disk costs little. The wrong guess was that write-back ahead of the log's sync was the cause.
- **These machines' network is the limit.** It is one user-space thread per machine, with one queue for all sockets. Plain TCP alone did not reach 250 MB/s through it, and raised the p99 by 70%.
  Both aims together cannot be shown on it.

A leadership's move costs look-ups more than writes: in such seconds their p99 was 140 to 370 ms, against 50 to 120. The new leader's files were not cached, which is the likely cause.
Moves, listings and deletions came 40 times as often as they would with replicas of 29 GB.

### Without a network or a disk

The same turns on a quiet machine of 32 cores, over loopback and on a tmpfs: three servers with 60,000 writes and 6,000 look-ups a second. One run, with three turns each.

| | limit; mean of the three servers, in MB/s | write p50; p99 in ms | p99 of each turn | look-up p99 |
| --- | --- | --- | --- | --- |
| no copy | 2; 1 | 4.7; 12.6 | 9 to 19 | 12.9 |
| the old lane and I/O | 250; 162 | 6.0; 19.7 | 12 to 24 | 22.8 |
| both changes | 250; 166 | 5.9; 12.0 | 9 to 14 | 14.1 |
| the old lane and I/O | 500; 308 | 7.2; 18.2 | 16 to 20 | 20.2 |
| both changes | 500; 328 | 6.9; 15.1 | 13 to 16 | 16.2 |

Here the changes do lower the p99, and at 328 MB/s it is 20% above this run's baseline. That **does not show the aims met**: the rate was fixed, and three other runs had baselines of 8.7 to 10.6 ms.
The p50 still rises by 26 to 47%, for a reason that was not found. The throttle would take that for a cost, and slow the copies.

Those three runs were of `TMPDIR=/dev/shm benchmarks/replica-copies 4 60000` on `bda825a6`, with its throttle. A drain sent 112 to 130 MB/s per sender, and raised the p99 to 15.7 to 19.1 ms.
**The three runs of the new build between them gave no figures.** The script ended at about its `node add`, which now needs the server's `--cql-address` to end a drain.

## Real moves

With the default throttle, and six servers with the load of a full-size server each. One run each. The first cluster is the one above, without bulk and inbound rows.
The second had 8 cores per Active server and all paths, and its hosts withheld up to 4.7 of them.

| | cluster | GB | half; 90%; all copies done, in s | MB/s per busy sender | write p99 in ms: before; during |
| --- | --- | --- | --- | --- | --- |
| the end of a drain, 4 senders | 1 | 4.7 | 5; 9; 9 | 173 | 62; 91 |
| from 5 to 9 servers, unfinished | 1 | 15.2 | 29; 37; 39 | 113 | 62; 67, then 88 |
| a dead server, 5 senders | 2 | 8.1 | 13; 20; 23 | 117 | see below |
| an empty server, killed once, unfinished | 2 | 5.0 | 27; 35; 41 | 69 | void |
| from 6 to 9 servers | 2 | 19.5 | 56; 74; 78 | 84 | void |
| `rejoin --discard` over 70 ms, 6 senders, a receiver killed | 2 | 14.0 | 45; 72; 73 | 40 | 113; 106 |

The void latencies followed one server's stolen cores, with and without copies: the p50 went from 33 to 78 ms when they rose from 0 to 4.7. The throttle rightly slowed the copies then.

Between the clusters, a sender had one connection, and 40 MB/s fits Linux's send buffer of 4 MiB at 70 ms. A larger buffer was not tried. The last copies were last because a sender has two slots. The rejoin ended 2 s after the last byte,
[because relays now run meanwhile](resumed-copies.md). The killed receiver kept 48 to 80% of five copies, and 13.99 GB crossed the link for 13.97.

The first growth stopped when a rejoin began, because `Balancer` waited for every role change. A rejoin of 30 TB takes 13 hours, in which a dead server of the only cluster with data
would not have been rebuilt. The Active now goes on moving replicas.

### The closing run

The second pair ran `bench --ttl 60s` with 90,000 client, 30,000 bulk and 15,000 inbound rows and 9,000 look-ups a second, beside 6.5 GB of other rows per server. One Active server was killed, and its disk deleted.
The rebuild began 24 s later, and a switchover came 5 s into it. Another one returned after 29 s. They refused writes for 181 and 152 ms, and the longest write waited 1.4 s.

**No write failed or was lost, and no read was wrong.** 7.4 million writes were checked. The other 9.4 million had expired by then, and only look-ups covered them. One generator started late, and used its own table.

## Extrapolated

`benchmarks/PlacementModel.java` gives the time in copies of 29 GB at a sender's rate: 7 or 11 for a rebuild with one zone or three, and 30 for growth from 40 to 60 servers.

| at 2.25 TB per server | needs | at the measured rates | aim |
| --- | --- | --- | --- |
| a rebuild, one zone | 114 MB/s | 20 to 29 minutes | met |
| a rebuild, three zones | 179 MB/s | 31 to 46 minutes | **not met** |
| growth | 245 MB/s | 130 to 175 minutes | **not met** |

## The throttle

It now also watches the row store's look-ups. Its constants stay: it slowed the copies when the network or the host delayed the writes, which is its job. Tuning it to these tunnels would mislead it elsewhere.

## What remains

[The floor of growth](copy-floor.md) continues this entry, and corrects its time for growth, which assumed that a receiver takes twice a sender's rate.

- Run `benchmarks/replica-copies` on this build, with `--cql-address` in its `node add`, and find why the p50 rises. Then tune the throttle.
- Repeat the turns on machines with a real network. If its queues matter too, mark the COPY lane's packets as low priority, and bound its bytes in flight inside a cluster.
- A server that has received copies since its start has no baseline, although growth loads it most. A pause of all copies at agreed times would give every server a fresh one.
- A rebuild with three zones makes 16 further moves, and has only 12 senders. The planner could gain more there than the transfer.
- A listing waits for a flush of the whole write buffer: a median of 0.1 to 1.8 s, and up to 6.
- The rejoining cluster moves no replica, and the Active changes no grantor, until a rejoin ends.
