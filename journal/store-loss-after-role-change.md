# Losing the role store as `offline` completed stopped all writes

**Found by** an independent tester (a model) of role changes.

**How it showed.** The role store was paused just as `offline` completed. All servers and links were up, yet no server of the Active had a lease until it returned.

**Cause.** The Active's own grantors may lack a change of the definitions that only the other cluster's have confirmed. So they count only after a refresh from the role store, and until then no grantors counted at all.
That happened twice for one `offline`, because its completion changed the id that distinguishes two Offline periods.

**Fix.**

- The grantors of both clusters are a proof under any roles, since every change is confirmed by one of the two. They now keep counting beside the Active's own.
- An Offline period keeps its id when the `offline` or the failover that began it completes.
- The Active completes `offline` only after its refresh. That covers a Standby that is already down.

Taking the old grantors' word once, in place of the refresh, is unsafe: they can confirm a change afterwards to a barrier that has the old roles.

**Cost.** With the Standby down, `offline` takes one refresh longer.

**Still open.** A new list of grantors counts only after a refresh too. If the role store is lost within those few round trips, writes stop until it returns. The same holds after a failover's promotion or `rejoin --abort`
while the other cluster is down. For a list, the retiring one could serve meanwhile, if its retirement waited for the refresh. That was not tried, because the model does not change lists.
Letting it serve without that wait is unsafe, by reasoning: a list is retired once it has the record that names its successor, so it still grants under that record, while a barrier no longer asks it.

**Tests.** `LeaseScenarioTest#writesContinueIfTheRoleStoreIsLost*`, which both fail without the fix, and `grantor_model.py`, which finds old definitions without any one of three rules.
`LeaseScenarioTest#leasesContinueIfTheRoleStoreIsLostAsAGrantorIsReplaced` is expected to fail.
