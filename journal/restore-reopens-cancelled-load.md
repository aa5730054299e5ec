# A restored role store reopened a cancelled load

**Found by** an independent tester (a model) of the recovery commands, on real processes, in 3 of 3 runs.

**Symptom.** A server is cut off while a load is cancelled, another opens, and 70 more run. The store loses its data. After `recover role-store` through that server, the cancelled load took a chunk, and `loads list` omitted the open one.

**Cause.** The restore wrote one server's load records and retired ids. Heartbeats spread only the latest 128 changes of loads, and after a longer gap a server relies on the store. [The earlier fix](restore-from-a-cut-off-server.md) fetched only the other documents.

**Fix.** Before a confirmed restore, `LoadDocumentFetch` reads the load records and the shards of retired ids of every running server, in pages of 1,024. The restore fails with `UNAVAILABLE` if a server that responds to the final survey has missed a page. `MergedDocuments` merges them, as it does the files of `--from`. It leaves out an open record whose id is retired: the union alone would reopen a load that ended and was retired during the cut, and `--from` had that defect too.

**Cost.** An optional field in each of two peer messages, and one round trip per page, 24 at the limits. A peer of an earlier release sends no page. An open load whose id has become a false positive of the filter since it opened is not restored, and needs another id.

**Rejected.** Refusing a restore through a server with a gap: a server that starts has a gap too, and does not know when its watch has filled it. Merging into the server's cache would spread a peer's stale open records.

**Tests.** `RoleStoreRestoreScenarioTest#restoreThroughAServerThatWasCutOffKeepsTheLoadRecords` and `#restoreThroughAServerThatWasCutOffKeepsALoadRetired` fail without the fix.
