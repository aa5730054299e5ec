# An interrupted restore of the role store could answer "Nothing to do"

**Found by** an independent tester (a model), by reading. It was not shown on real processes.

**Cause.** A transaction raises a document's version by at most 2,000. A role record above that takes several, and a repeated
`recover role-store` took any role record for a finished restore. No compare-and-set with the record's real version could then succeed.

**Fix.** A restore is finished once the store's version has reached the one inside the record. It costs nothing.

**Test.** `RoleStoreRestoreTest`.
