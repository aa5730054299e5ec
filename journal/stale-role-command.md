# Role commands reported "already Active" for an Offline cluster

**Found by** an independent tester (a model) of role changes.

**How it showed.** In a site that was cut off and had been failed over, `switchover --to east`, `failover --to east --expect-epoch 2` and `rejoin west` exited with 0.

**Cause.** They decided from a server's copy of the role record.

**Fix.** "Already so" and "nothing is in progress" follow a `GetCatalog`, which a server answers only under a lease or after it has refreshed all its documents. That includes
`--abort`, `--dry-run` and the failover's estimate. An `--expect-epoch` above the current epoch is refused; a lower one is still a repeated command.

**What remains.** A lease is up to 5 s old, and a server may push its role record some seconds late, so the answer can trail a role change by that long.

**Cost.** One transaction when there is nothing to do, and before an abort. In a site that is cut off, the command fails only at its timeout of 30 s.

**Test.** `TransitionRunnerTest`.
