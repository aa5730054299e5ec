# A running client kept a catalog that a restore had lost

**Found by** an independent tester (a model) of the clients.

**How it showed.** All servers died just after a table was created, and the role store was restored from their files. A running Java client then got `NOT_FOUND`, or timed out on every table.

**Cause.** The restore skipped 1,000 table ids but only one catalog version, and clients compare only versions.

**Fix.** It skips 1,000 versions too. The versions of the topology and the role record can still be reused in the same way.

**Cost.** 1,000 empty puts in one transaction of the restore.

**Test.** `RoleStoreCopyTest`.
