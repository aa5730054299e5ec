# A merge needed twice the space that was reserved for it

**Found by:** an independent tester (a model) of recent fixes.

**How it showed:** A Standby accepted an increment of 800 MB of decimal digits with 1,290 MiB free. Its merge filled the disk and stopped, so the
partition had no leader, and a failover could not run.

**Cause:** The estimate compressed its samples with zstd, as compactions do. A merge's output is written by flushes, with LZ4, and no compaction
runs near the floor. A comparison with real files also showed that it lacked what a file adds to each row: the files of rows without a value took
18 times the estimate.

**Fix:** The estimate uses LZ4 with the flush's rule of an eighth, and adds 24 bytes for each row and 128 for each block. The files of the test's six
kinds of rows take 76 to 99% of it.

**Cost:** Some increments that would just fit are discarded, above all those of tiny rows.

**Test:** `SpaceAmplificationTest#estimateOfAMerge*`. `DiskSpaceScenarioTest#startWithMissedRows` had the same wrong assumption: it stored 100,000
characters of Base64 in 75,000 simulated bytes. Its rows now have 75,000 characters, with the same limits.
