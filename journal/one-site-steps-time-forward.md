# One site's clocks could expire rows early

**Found by:** an auditor (a model) of the manual, as a contradiction between two pages. Scenarios confirmed it.

**How it showed:** East's clocks stepped 4 s ahead. The agreed time followed if the role store's had stepped too, or if west was down. Steps
could add up.

**Cause:** A step of up to 5 s counted as a correction, whatever the other witnesses said.

**Fix:** A confirmed time follows one site forward by more than 500 ms only if neither the other site nor the role store still has that
time.

**Cost:** If the site that steps is right, the time stays up to 5 s behind until the others are corrected, or until `accept-time`.

**Still open:** A site that drifts moves the time, unless the other site and the role store both contradict it. So does a step of up to 5 s
that no witness contradicts. To the servers, these runs equal those in which the monotonic clock is slow or the machines were suspended,
where the time must follow.

**Tests:** `ClockScenarioTest#smallForwardStep*`. `#siteThatDriftsWithTheRoleStore*` is expected to fail.
