# The runbook advised a new id for a load that `recover` had lost

**Found by.** The simulator, and an audit (by a model) of the last resorts.

**Symptom.** `recover` can lose rows of a load that has ended, and nothing sends them again. The runbook said to run it under a new id, whose later
version overwrites the writes made since.

**Cause.** The servers do not have a load's input, so only its caller can send it again. The advice was wrong: a recovered partition's cursors go back
with its rows.

**Fix.** The runbook says to use the same id, which sends only what is missing and keeps later writes. No code was needed for that. No fix can send
the rows without the files.

**Cost.** None.

**Test.** `LoadResumptionScenarioTest.completeLoadThatARecoveryLostRunsAgainAndKeepsLaterWrites`.
