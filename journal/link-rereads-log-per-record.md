# With several links and a small heap, a link never caught up

**Found by:** an independent tester (a model) of the clients.

**How it showed:** Six links from a source with heaps of 256 MiB were paused for 20 s under about 1,000 single-row writes a second.
After the resume, `pendingPositions` rose from 149,099 to 295,424 in 27 s, and the links stayed `running` without an error.

**Cause:** The [bound on a link's memory](link-backlog-exhausts-source-heap.md) reserves 2 MiB for each read of the log, and let the read
decode a further record only while the pool had room. In a pool of at most 2 MiB, the read's own reservation left none. Each read fetched up
to 1 MiB from disk, used one record and discarded the rest. The smaller pool for stalled tables had the same fault at larger heaps.

**Fix:** Half of a read's reservation is for its decoded rows. A read decodes 1 MiB of rows whatever the pool holds, and more only while
the pool has room. A read still starts only while its pool has room, so the sum stays bounded. In the same case, `pendingPositions` fell from
150,385 to 893 in 3 s.

**Rejected:** Leaving the read's own reservation out of the comparison would keep the fault where concurrent reads or unconfirmed rows nearly
fill the pool.

**Cost:** Each of a link's two pools can exceed its size by the reservation of the read that it admitted last, and by one record for each
read in progress. That excess is now up to 1 MiB of rows that stay until the target confirms them.

**Test:** `LinkMemoryTest`. Without the fix, its reads decode one record.
