# Servers trusted a role store that had forgotten or invented a role change

**Found by** independent testers (models) of role changes and of operations, and by an independent review (a model).

**How it showed.** A failed fsync or a damaged snapshot of one member made the store forget a failover, and network cuts made it show an uncommitted rollback.
Both clusters then acknowledged writes, and `status` named no cause. The members' own guards do not help an external ZooKeeper.

**Cause.** Leases and heartbeats compared only version numbers, nothing compared the store with a server's copies, and a restart dropped those copies.

**Fix.**

- `RoleStoreAudit` compares what the watches deliver with the server's roles, topology, catalog, links, recoveries, load changes and failover policy.
  It confirms a difference by a read after a transaction, and reports `ROLE_STORE_CONFLICT`. No request changes a document that the store has rolled back.
- A lease from the store needs the same content, and a server whose record the store contradicts at the same version has no lease at all.
- Heartbeats carry the record's checksum. While a live peer has another one, grantors give no lease, and `status` has `ROLE_RECORD_CONFLICT`.
- A server starts with the copies in its `role-store.json.gz`. A restore raises the version of the `format` document, which invalidates older files,
  so a server that was left out of a restore does not overrule the operator.
- A server that finds the record of its own earlier run in the store no longer halts as a duplicate.

**What was not enough.** "An older record gives no lease" was already true, and stops nobody: the old Active holds the same old record as the store, and the new
Active renews among its own servers. So a server with a later record writes it to `forgotten-roles`, which every server watches and reads before a lease from the store.
Stopping the new Active instead would have left only the cluster that lacks acknowledged writes. Overwriting `roles` automatically could replace a role change that
was committed after the fault.

**What remains.** The servers need about half a second to notice, and only a server that has the later record can. If none of them reaches the store or the
old Active, nothing distinguishes the damaged store from a sound one.

**Cost.** Two reads for each lease from the store, four bytes in each heartbeat, and one more decoding of each catalog version on each server.
A store with the wrong content stops writes until it is repaired.

**Tests.** `RoleStoreConflictScenarioTest`, `SavedDocumentsTest`, and `lease_model.py`, which finds two Actives without any one of its three rules.
