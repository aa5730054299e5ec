# A link's backlog exhausted the heap of its source

**Found by:** an independent tester (a model) of the connectors.

**How it showed:** A paused or cut link with 5 tables and 64 partitions resumed. Two or three source servers with heaps of 384 MiB ended
with `OutOfMemoryError`, and again at each start.

**Cause:** Each table of each partition held up to 4 MiB, and nothing counted the sum. A read of 1 MiB was also decoded as a whole, whatever
its compression ratio.

**Fix:** `LinkMemory` gives each link a share of 1/16 of the heap. A table reserves a read before it starts, in the order of requests, and
decodes one record at a time while the share has room. A table without a confirmation for 10 s discards its rows if others wait, and
continues in a quarter of the share until the target confirms a batch of it.

**Rejected:** One permit for each table, as for exports, would make tables without a backlog wait for whole catch-ups. A queue of undecoded
records can deadlock: they fill the budget that their decoding needs.

**Cost:** A catch-up moves at most the link's share per round trip. When many tables stall at once, the others can wait 10 s for each share
of stalled rows, once.

**Test:** `LinkBacklogScenarioTest#unconfirmedRows*`.
