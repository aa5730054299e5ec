# A recovery's export did not keep its report from being retired

**Found by:** an independent tester (a model) of the recovery commands, by reading.

**How it could show:** After 128 later reports, a recovery's report would be deleted with its exported rows before their 30 days.

**Cause:** The pruner took a report without row counts for one without an export, and a recovery's report has none. That half was fixed together
with the replay of such reports. It also took the age from the activation versions, which are old if the reporting server lacked the agreed time.

**Fix:** A report is also recent by its creation time.

**Cost:** None. The 30 days count from the loss, and not from the arrival of the rows.

**Test:** `LossRetirementScenarioTest#recentReportOfARecoveryIsKeptForItsExport`, with a report that the test writes to the role store.
