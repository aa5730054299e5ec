# Memory bounds

## Problem

Every queue had a limit, but per partition or per connection, so the sum had none. `MemoryBoundsTest` starts 3 + 3 servers
with `-Xmx256m` and 64 partitions, and sends rows of 1 MiB. On the code before this entry, a server ended with
`OutOfMemoryError: Java heap space`. With 4 partitions, as in `LimitsTest`, the same rows had passed.

| where | bound before | now |
| --- | --- | --- |
| partial frames, and one decoded request per paused socket | 17 MiB per connection | `FrameBudget`: the socket waits after the header |
| admitted writes | 1/128 of the heap per partition; duplicates were not counted | `MemoryLimits` |
| held writes | 8 MiB per partition | `MemoryLimits` |
| Raft's entry cache | evicted every 200 ms, whatever had arrived | also evicted after it has grown by half its size |
| Raft's send queue | 4 MiB per partition and follower | no entries while the connection is over its watermark |
| unsynced entries on followers and the Standby | 4 or 8 MiB per partition | dropped above 1/8 of the heap |
| pages between the readers and the owner | 8,192 per partition | the readers wait at 8 MiB |
| pages in send queues | 128 MiB per connection, counted as 256 bytes each until encoded | `ResponseBudget` |

## Options

**Reads.** Reserving the largest page (2 MiB) for each read before it starts would allow 16 reads at a time in a small heap,
although a usual page has 2 KiB. So the read runs, and a page that does not fit is refused afterwards. That wastes the read,
but only above the limit, and the client backs off. A fixed share per connection either wastes the budget or lets a few
stalled clients take all of it; the dynamic threshold of shared switch buffers (queue < free space) does neither. Neither
alternative was built.

**Raft's send queue.** The first attempt lowered the size at which the transport closes a peer's connection, from 128 MiB to
32 MiB. It failed: when the paused follower resumed, 21 partitions filled the queue at once, the connection was closed, and
each closed connection kept its buffers while it lingered. Three servers ran out of direct memory, after 16 and 24 closes on
two of them. Back pressure replaced it, and the test passes.

**Large frames.** Refusing after the decode is too late, because the frame is then in memory. Waiting costs nothing but
allows a stalled sender to keep a reservation, hence the timeout, which applies only while another socket waits.

**The remaining margin.** A later run ran out of heap on one server, a second after its warm-up had started a scratch pair in the
same heap. Two changes followed together, without a heap dump to tell them apart: a heap below 400 MiB skips the warm-up, and
G1 uses regions of 4 MiB, because in regions of 1 or 2 MiB each array of just over 1 MiB occupies 2 MiB. In the next run, both
resumed followers ran out of heap. All 64 partitions could read entries from the disk and apply them at once, after a single
check of the row store's buffers. These reads now have a limit too, of 4 in the smallest heap.

## Cost

A small write adds two additions and three comparisons on the owner thread, and a small read one wrapper and one volatile
read. Only frames over 64 KiB take a lock. The limits were added together, and the test was not run with each one removed.

## Decoded sizes

The HTTP budget charged three times the body. An absent column takes a byte, so 3 MB of JSON for a table of 1,024 columns
became 100 MB of rows and ended a server with 256 MiB. A fixed limit on the encoded size would have refused requests that
large heaps take. A request therefore reserves each row, each page's cells and each part of its response as it goes. That
request now gets 413 in under a second, and 24 of them at once, or 300 wide pages, end no server.

Two first versions were wrong. With one limit for admission and growth, new uploads could keep every admitted request from
finishing; growth now has 48 MiB of its own. Charging every response like a page would have refused `/metrics` during one
large upload; responses now have a margin.

On the wire, a token of JSON or an element of a list can take over ten times its size in the heap. Requests have a limit of
tokens, and only rows and keys may exceed 1 MiB.
