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

**One rule in the end.** Both fixes took the role store for a second witness, but its clock is that of its leader, which may be in the drifting site. With it, a site
still dragged the time, even while the other site was up and right. A confirmed time now moves forward only as far as both sites have, and otherwise runs on the
monotonic clock. That replaces both special cases. The first attempt at holding failed because it kept the rule that follows an uncontradicted step.

**Its cost:** While the sites disagree or one is down, a slow monotonic clock or a suspension of up to 5 s leaves the time behind, which delays expiry. On Linux, NTP slews
both clocks alike, so only steps are missed. In the simulator, whose monotonic clocks are off by 2.4%, the error reaches 1.4 s per minute.

**A regression of the first version:** It advanced only to the earlier reading. In a single cluster that was often the role store's, which is older and less exact, so the time trailed the
wall clocks. `BackfillScenarioTest#rowsBelowTheHorizon*` then skipped rows that were written just after a `--skip-before` time. Witnesses within 500 ms now agree, as the two sites do.

**What no rule can see:** For the same reason, a site whose NTP source slews it moves its monotonic clocks too. Without the other site, its servers then have no clock that
disagrees. `CLOCK_MONOTONIC_RAW` would be one, but it drifts by seconds per day, and was not tried.

**Tests:** `ClockScenarioTest#smallForwardStep*`, `#siteThatDriftsAheadOfTheRoleStore*`, `#siteThatDriftsWithTheRoleStore*` and `#smallStepsOfOneSite*`.
