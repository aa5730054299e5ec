# A switchover promoted a Standby without an intact replica

**Found by** an independent tester (a model) of the recovery commands.

**How it showed.** With one flipped bit in a row file on each server of the Standby, `status` said "the cluster has no intact
replica", and also that a switchover was `ready`. The switchover completed, and strong reads then failed with 503, although the
old Active had three intact replicas.

**Cause.** A damaged group still elects a leader, applies records and drains. Nothing that decides a switchover looked at its rows.

**Fix.** A damaged leader of the Standby reports `DAMAGED_STANDBY`, which blocks only a switchover, and it does not report its drain.
So `--now`, and damage that is found after the health check, end in a rollback.

**Rejected.** A first draft reported the problem only if no other voter was intact. That counts a voter that is down as intact,
and had no effect on `--now`. Blocking a failover too would remove the last resort. Damage in the Active blocks nothing, because a
switchover is its remedy.

**Cost.** A switchover waits while a damaged leader passes its partition on. Damage that nobody has read yet is still unknown: run `verify` first.

**Tests.** `DamageScenarioTest#standbyWithoutAnIntactReplicaBlocksOnlyASwitchover` and
`#switchoverWithoutAHealthCheckRollsBackFromADamagedStandby`.
