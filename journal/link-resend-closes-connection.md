# A link with a backlog closed its own connection in a loop

**Found by:** an independent tester (a model) of the clients and connectors.

**How it showed:** After a network cut with 240 MB of backlog in 12 tables, the link stayed stalled, and the source logged a full send queue
every few seconds.

The export of a rejoin stalled in the same way.

**Cause:** With I/O threads a message is encoded later, and a write counted as 256 bytes until then. So no pipeline saw the congestion, and
together they passed the limit of the queue.

**Fix:** The estimate of a request includes its rows.

**Cost:** None.

**Test:** `ResponseQueueTest`.

**What failed:** The fix for a large `putAll` was tested only without I/O threads.
