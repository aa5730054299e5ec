# One recovery made two loss reports, and the second denied the first

**Found by:** An independent tester (a model) that followed up the leads of earlier testers.

**How it showed:** After one `recover`, `loss-report` said "The other partitions have lost nothing" of a partition that had lost 49
acknowledged writes. `status` named only the later report.

**Cause:** Partitions whose copies end more than 3 s apart get separate reports. The command printed the sentence for the latest report
alone, and `SuspensionReporter` built its problem from the latest report alone.

**Fix:** The text and the JSON (`otherReportEpochs`) name the other retained reports, and the sentence appears only if there is none.
`POSSIBLE_LOSS` names every report of a repair from the last hour. It now recognizes a repair by its ranges. Before, it took any report but
that of the latest abandonment for one, so the previous failover showed as `POSSIBLE_LOSS` during the next.

**Rejected:** Waiting for all partitions before the first report: one slow copy would keep the others from taking writes.

**Cost:** One more JSON field.

**Tests:** `LossReportViewTest`, and `statusNamesEveryReportOfARecovery` and `previousFailoverIsNoPossibleLossDuringTheNextOne` in
`LossReportScenarioTest`.
