# One site's clocks could expire rows early

**Found by:** an auditor (a model) of the manual, as a contradiction between two pages. Scenarios confirmed it.

**How it showed:** East's clocks stepped 4 s ahead. The agreed time followed if the role store's had stepped too, or if west was down. Steps
could add up.

**Cause:** A step of up to 5 s counted as a correction, whatever the other witnesses said.

**Fix:** A confirmed time follows one site forward by more than 500 ms only if neither the other site nor the role store still has that
time.

**Cost:** If the site that steps is right, the time stays up to 5 s behind until the others are corrected, or until `accept-time`.

**A drift** is a series of small steps, and still moved the time while the other site was down. The time now moves forward only up to the
role store's then. A first attempt held the time instead. With a slow monotonic clock, it then fell behind the role store, and jumped to the site.

**Still open:** A site that drifts moves the time, unless the role store contradicts it. So does a step of up to 5 s
that no witness contradicts. To the servers, these runs equal those in which the monotonic clock is slow or the machines were suspended,
where the time must follow.

**Tests:** `ClockScenarioTest#smallForwardStep*` and `#siteThatDriftsAheadOfTheRoleStore*`. `#siteThatDriftsWithTheRoleStore*` is expected to fail.
