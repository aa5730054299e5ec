# An automatic failover lost more than `--max-loss`

**Found by** an independent tester (a model) of role changes.

**How it showed.** East was cut from the role store and from west-1, but reached west-2 and west-3. Those two are a grantor majority, so east kept
its leases. West-1 failed over, and 32 s of writes were lost with `--max-loss 10s`.

**Cause.** The controller took its own last heartbeat from the Active for the Standby's. A lease needs any majority of the grantors.

**Fix.** `LossBound` needs both sources of a lease: the reports of a grantor majority, and the Active's records in the role store. It also needs a leader
for every partition; the old code took the minimum over those that had reported. The start requires silence at every live server of the Standby,
and its transaction checks the versions of the policy and of the Active's records.

**What was not enough.**

- A better check at the start. The link can heal between the check and the moment at which the grantors have the failover's record, and the Active then
  acknowledges writes again. So `AutomaticTakeover` computes the bound again once the leases have expired, reads the policy again, and rolls back
  if either forbids the promotion. This also covers `--automatic off` during a failover, which the old code never checked.
- The grantors' existing heartbeat age. It restarts at each role version, so one refused switchover during the outage would have prevented the
  failover for ever. `grantAgeMillis` continues across consecutive records with the same grantors. The wait for leases still uses the old age.

**Cost.** One more transaction, two rounds of reads and one status before the promotion. If a majority of the Standby's grantors restarts, or a grantor
is replaced, long after the Active's last write, nothing proves the bound, and the failover needs an operator.

**Test.** `AutomaticFailoverScenarioTest`.
