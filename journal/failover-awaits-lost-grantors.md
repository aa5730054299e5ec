# A failover waited for grantors that `recover` had replaced

**Found by:** an independent tester (a model) of the recovery commands, once. The simulator then showed it in 32 of 60 random timings.

**How it showed:** Two of the target's three servers were lost while a failover ran. `recover --powered-off` exited with 0, but the cluster
stayed StandbyToActive, and nothing said why.

**Cause:** The promotion waits until a majority of the target's grantors has the failover's record, since they could otherwise renew the old
Active's leases. They had died before they confirmed it, or the survivor had restarted and forgotten that they had. The operator's assurance
was used only for a cluster that owns the epoch. `node remove` was no way out, because it needs a drain.

**Fix:** In this state `recover` asks for `--powered-off`. If every server that responds has the failover's record, it stores the failover's
id with the recovery, and the whole lease wait starts then. A server that starts later reads the record first. `status` names the missing
grantors.

**Rejected:** Replacing the grantor list with the survivors: their silence would shorten the wait, although the lost grantors may have
renewed a lease later. Using the recovery's own `poweredOff`: it may date from before the failover.

**Cost:** An optional field in the `recoveries` document. If the grantors are lost and every partition keeps its quorum, they must be
started, with empty disks if need be.

**Rerun:** On real processes, the failover had not ended 40 s after `recover`; with the fix it ended, and the pair rejoined and verified.
The plan had also promised that no write is lost, which is untrue during a failover. All of 40 random timings now pass.

**Test:** `RecoveryScenarioTest#failoverWhoseGrantorsAreLost*`.
