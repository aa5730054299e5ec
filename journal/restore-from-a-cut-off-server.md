# A restored role store turned automatic failover on again

**Found by** an independent tester (a model) of the operator's tools, by reading. The simulator then showed it.

**Symptom.** A server is cut off from the role store, `--automatic off` succeeds, and the store loses its data. `recover role-store` through that server restored `--automatic on`. In the same way it restored a final loss report as not final.

**Cause.** The command wrote one server's copies, on the assumption that connected servers have the same documents. Heartbeats do not spread the failover policy, the loss reports, the log of admin changes or the store's generation.

**Fix.** The survey before a restore carries this server's versions of those documents. A peer responds with one that it has in a later version, and the survey repeats until it brings none. One document per response bounds the message, because there can be 128 reports.

**Cost.** An optional field in each of two peer messages, and one round trip per outdated document. A peer of an earlier release sends no document.

**Rejected.** Always restoring the manual policy would turn automatic failover off silently, and leave the reports.

**Tests.** `RoleStoreRestoreScenarioTest#restoreThroughAServerThatWasCutOff*` fail without the fix. For them, the simulated store can lose its data, and evaluates the operations of a transaction in order, as ZooKeeper does.

**Missed.** Such a server can also [lack load records and retired load ids](restore-reopens-cancelled-load.md).
