# The output of a compaction stayed after its family was dropped

**Found by:** `RetentionCommandsTest`, which failed once in a full test run, and then in three of four runs beside 20 busy loops on 8 cores.

**Symptom:** Two minutes after `table drop`, a server still had one row file of 2 to 7 MB, and no family that it belonged to.

**Cause:** Exactly those servers had logged RocksJava's line for an unknown status, which is "column family dropped". A compaction that ends so leaves its output behind.
RocksDB deletes such a file only in a scan of the directory, every 6 hours. That last part is from memory of its source, and agrees with the runs.

**Fix:** Closing dropped families, which follows their manual compactions on the same thread, starts such a scan. The output of an automatic compaction that ends later stays until the next one.

**Cost:** One listing of the directory for each drop of families.

**Wrong guess:** A regression of the recent changes to snapshots and horizons. None of them had changed this code.

**Test:** `BackgroundWorkTest.outputOfACompactionOfADroppedFamilyIsDeleted`, which plants the file. With the fix, seven runs of `RetentionCommandsTest` beside the busy loops passed,
although six servers in three of them logged that line.
