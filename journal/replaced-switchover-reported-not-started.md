# A switchover that a failover replaced was reported as `notStarted`

**Found by** an independent tester (a model) that followed other testers' leads.

**How it showed.** A fenced switchover had refused writes for 3.6 s when a failover ended it. `notStarted` promises that no write was refused.

**Cause.** Every replaced role change got that outcome.

**Fix.** The new outcome `replaced`, with the same exit status. `rolledBack` would have been untrue too, since the old Active takes no writes again.

**Cost.** A new value in `history` documents and in JSON output.

**Test.** `ReplacedSwitchoverScenarioTest`.
