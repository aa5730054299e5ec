# `loss-report --replay` passed over an earlier report

**Found by** an independent reviewer (a model), by reading. A test on real processes then showed it.

**How it showed.** A later failover or a `recover` created a report before the rows of the first had been replayed. The runbook's
`loss-report --replay` took the latest report, wrote nothing, and exited with 0.

**Cause.** Without `--epoch`, the command looked only at the latest report.

**Fix.** It then also reads the other reports. If one has missing rows or is not final, it names its epoch and exits with 1.

**Rejected.** Replaying them all would write old rows that an operator may have decided to leave.

**Cost.** Without `--epoch`, a replay reads every retained export once.

**Test.** `EarlierLossReportTest`, with a second failover.
