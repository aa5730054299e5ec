# A source that was repaired before its target lost its later writes

**Found by:** A developer (a model), by reading. The simulator then showed it.

**How it showed:** Source and target had the same wrong time, so rows from the future were delivered. After `repair-time` on the source,
updates and deletes of those rows had no effect in the target, at `pendingPositions` 0.

**Cause:** The target kept the versions from the future. Its own repair gave them a version that was still above the source's writes in
between. Only the runbook ordered the two repairs.

**Fix:** A source's repair begins only once the Active and the Standby of each link's target have reported a version clock that is now in
the past. The Standby counts because a failover could lose the target's repair. The refusal names the link and the remedy.

**Rejected:** Refusing a link's rows while the target is in the future: they would lose against the target's later repair all the same.

**Cost:** A source cannot be repaired while a target is unreachable, unless the link is [dropped](dropped-link-skips-repair-check.md). The
test of the 6 s pause now heals the link first, and asserts the same.

**Test:** `LinkTimeRepairScenarioTest#sourceIsRepairedOnlyAfterItsTarget`, which also writes directly to the target between the two repairs.
