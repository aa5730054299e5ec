# An open load held the horizon above its own replayed rows

**Found by** an independent tester (a model) of the recovery commands, who saw it once.

**How it showed.** A failover lost a chunk of a load with an old `--as-of`, which stayed open. After a delete in that table, the replay
could not write the chunk's rows.

**Cause.** An open load held the horizon at its version, and a replay writes one version lower.

**Fix.** An open load holds the horizon one version below its own.

**Cost.** None. A horizon that an earlier release has set stays; the load then supplies those rows when it resumes.

**Test.** `ReplayScenarioTest#openLoadHoldsTheHorizonBelowItsReplayedRows`.
