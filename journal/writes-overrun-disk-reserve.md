# Buffered rows exceeded the disk reserve

**Found by:** an independent tester (a model) of the storage layer.

**How it showed:** With a heap of 4 GiB and slow flushes, writes alone ended a filling server with `No space left on device`.

**Cause:** The check ignored up to 768 MiB of acknowledged rows that were not flushed yet, against a reserve of 512 MiB. It also counted the
log's spare files as free, which a flush cannot use.

**Fix:** The free space is reduced by the buffered rows. Spare files count for at most half of the reserve, and not at all for the levels
below it. Buffers count with their uncompressed size, so a server at its reserve flushes early.

**Rejected:** Not counting the spare files at all: they keep their space, so a small disk would stay full after all its rows had expired.

**Cost:** Near the reserve, writes can be refused for the duration of a flush although their rows would fit once compressed.

**Test:** `DiskSpaceScenarioTest#unflushedRows*`.
