# The check of exports did not know the writes to side tables

**Found by** the random simulation with all accidents, at seed 1012.

**Symptom.** "P7: the export has rowCount=183 and the tail has rowCount=1", for the report of a recovery whose seed had restarted and could verify none of its log.

**Cause.** The check was wrong, not the product. The stored cut was 0, so the replaced replicas exported their whole logs, as they must. `LossCheck` accepts such a bulk or uncommitted row only if a workload has sent its key and value, and it searched only the history. The 17 refused rows were committed rows of a `LoadOrderWorkload`, whose side table is outside the history.

**Fix.** `SideTableClient` records each mutation that it sends, and `LossCheck` looks there too. The rule is the same for both kinds of table: the exact key and value must have been sent. The product and the schedules are unchanged.

**Wrong guess.** The change in `later-loss-takes-an-export.md` was suspected, but none of the refused rows was of an earlier export.

**Rejected.** Skipping side or dropped tables would accept invented rows in them. Accepting only committed rows would refuse the uncommitted entries that a replaced replica must export.

**Test.** `RecoveryExportScenarioTest#exportHasTheUnverifiedLoadRowsOfASideTable` fails with the old check.
