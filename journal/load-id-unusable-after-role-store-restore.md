# A load that a restored role store had forgotten could not be repeated

**Found by.** Two independent testers (models), of the operator's tools and of the clients.

**Symptom.** After `recover role-store --from FILE...`, a load of the last 10 s gave "does not exist", although the runbook says to repeat it.

**Cause.** The partitions still had its cursors, so the loader only read the record, and nothing created it again.

**Fix.** A cursor reports its row version. A chunk or a completion that finds cursors but no record opens the load again with that version, so it
still overwrites no later write.

**Cost.** None. Until it is repeated, the load is not listed, the servers refuse its chunks, and `loads cancel` needs `--table`.

**Test.** `LoadProducerTest.resumesWithItsFirstVersionAfterTheRoleStoreHasLostItsRecord` and
`LoadServiceTest.completesALoadWhoseRecordTheRoleStoreHasLost`, on a model of the servers.
