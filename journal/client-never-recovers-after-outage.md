# A busy client never saved a row again after an outage

**Found by:** an independent tester (a model) of the clients.

**Symptom:** At 3,500 writes/s to alternating tables of one partition, every write failed for as long as the load lasted.

**Cause:** An expired batch blocked the window of 32 until the next expiry scan, 10 ms later. The queue drained more slowly than it filled,
so each row had expired when its turn came.

**Fix:** The pipeline fails an expired batch in the next iteration of the event loop. It costs nothing.

**Test:** `ProducerPipelineTest.expiredBatchesBehindAFullWindowFailAtTheirDeadline`.
