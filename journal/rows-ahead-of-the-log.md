# A recovery kept rows that were in no log

**Found by** a scenario that was written for [another cause](random-seed-failures.md). It was not run on real processes.

**How it showed:** A replica's log stalled while its row store flushed, and it lost power. The other two disks were lost, and `recover` continued from it. The Active then had rows that the
Standby never got, so a switchover changed their keys. In seed 6501433 of `a91b484`, the new replicas of the Active lacked them too. The report covered those writes as `MAY_BE_LOST`.

**Cause:** A replica applies committed entries before its own fsync, and the row store could keep any write through a crash. Normally the group supplies those entries again.
After the recovery nobody had them.

**Options:**

| option | cost |
| --- | --- |
| Apply only what the own log has synced | A leader with a slow disk could no longer acknowledge on its followers' fsyncs. |
| Delete the rows beyond the log's end | They may have replaced writes that no report covers. |
| Send the Standby a full snapshot after each recovery from a crashed replica | It copies the whole partition, nearly always for nothing. |
| **The row store keeps only what a checkpoint covers** | None. Chosen: the manifest of runs lists a flush only with the next checkpoint, whose state describes those rows. |

The simulator's store still keeps later rows if the log was synced, as the store of an earlier release does until its first start after the upgrade.

**Tests:** `RecoveryExportScenarioTest#survivorNeedNot*` failed in two of three seeds under the old contract.
