# `baton_disk_free_bytes` ignored the file system of the rows

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** With `rows/` on its own disk, writes were refused while the metric showed 78 GB, so `BatonDiskLow` never fired.

**Cause:** The metric read the log's file system. Admission has its own calculation, from both.

**Fix:** The metric is the value that admission compares with the reserve.

**Cost:** None.

**Test:** `DiskSpaceScenarioTest.freeSpaceMetricFollowsTheFileSystemOfTheRows`.
