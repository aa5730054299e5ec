# A catch-up that fitted five times never ended

**Found by:** An independent tester (a model) of the operator's tools, in the fix of [a rebuild that fills disks](rebuild-fills-disks.md).

**How it showed:** A replica that lacked 200 MiB of row files discarded every snapshot with `COPY_LACKS_SPACE`, on a disk with 1,000 MiB
free.

**Cause:** An incremental snapshot reserves space for its merge, and counted its rows uncompressed.

**Fix:** It estimates their stored size, from eight blocks of each page, with the row files' compression.

**What failed:** The first fix sampled only the start of each page. An independent tester (a model) wrote rows that begin with padding, and the merge then stalled for space.

**Cost:** The compression of 64 KiB for each page of up to 1 MiB.

**Tests:** `DiskSpaceScenarioTest#incrementNeedsOnly*` and `RecordCompressionTest`.
