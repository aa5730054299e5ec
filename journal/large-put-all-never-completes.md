# A large `putAll` closed its own connection in a loop

**Found by:** an independent tester (a model) of the clients.

**Symptom:** All 15,000 rows of 10 KB to 64 partitions of one server ended with `OUTCOME_UNKNOWN`.

**Cause:** Each partition had a window of 4 MiB, and nothing bounded their sum. The transport closes a connection with 128 MiB queued.

**Fix:** A pipeline backs off while its connection has 32 MiB queued. Loads and links use the same pipeline. A write that meets such a queue
waits for up to one more backoff.

**Test:** `ProducerPipelineTest.windowsOfManyPartitionsDoNotOverfillOneConnection`.
