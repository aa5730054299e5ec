# A recovery keeps rows that are in no log (open)

**Found by** a scenario that was written for [another cause](random-seed-failures.md). It was not run on real processes.

**How it shows:** A replica's log stalls while its row store flushes, and it loses power. The other two disks are lost, and `recover` continues from it. The Active then has rows that the
Standby never gets, so a switchover changes their keys. The report covers those writes as `MAY_BE_LOST`.

**Cause:** A replica applies committed entries before its own fsync, and the row store may keep any write through a crash. Normally the group supplies those entries again.
After the recovery nobody has them.

**Options,** none built:

| option | cost |
| --- | --- |
| Apply only what the own log has synced | A leader with a slow disk could no longer acknowledge on its followers' fsyncs. |
| Delete the rows beyond the log's end | They may have replaced writes that no report covers. |
| Send the Standby a full snapshot after each recovery from a crashed replica | It copies the whole partition, nearly always for nothing. |
| The row store publishes a flush only after the log has synced what preceded it | None while both disks work. This is the one to build. |

**Test:** `RecoveryExportScenarioTest#rowsThatTheSurvivorHasFlushed*`, which is expected to fail.
