# A replay exited with 0 while a report of `recover` had missing rows

**Found by** an independent tester (a model) of `recover` and its export, on real processes.

**How it showed.** After two recoveries, `loss-report --replay` did not name the first report, although 56 of 100 rows were missing.

**The cause.** The command skipped reports without counts, and the counts omit the rows of replaced replicas. The retirement of reports had the same test.

**The fix.** Both now treat every incomplete export as one that may have rows. That costs a scan, and keeps such a report for 30 days.

**Test.** `RecoveryExportScenarioTest#exportedWriteIsReplayed*` checks the shared condition. No test runs the command in this case.
