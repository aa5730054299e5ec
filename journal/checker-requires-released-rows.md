# The check of exports required rows that the log had released

**Found by** the random simulation with all accidents: seed 5006195 at commit 37b9cfb4, with "P7: an intact disk had ...".

**Symptom.** After a failover, the new Active lost all its disks and was recovered with `--allow-empty`. The old Active returned, found a fork at position 0, and lowered the failover's cut from 267 to 0. Its export lacked the row at position 2.

**Cause.** The checker was wrong. The old Active's log began at position 214, because the Standby had confirmed the earlier rows. The export had the last mutation of that row's key and `exportComplete=false`, as documented. `IntactDiskCheck` knew only two ways for a row to leave the log: the log's budget, and a snapshot.

**Fix.** The last mutation of a key also stands for a row if the other cluster had applied that row, and a log of the report's cluster began at or after its position when the report became final. Every other row is required as before. The product is unchanged.

**Rejected.** Counting every truncation as discarded entries would relax the check in almost every run. The first suspect, the return of an earlier export's rows, is not involved.

**Test.** `ReleasedRowExportScenarioTest` fails with the old check.
