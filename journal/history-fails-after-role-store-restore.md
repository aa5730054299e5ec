# `history` kept failing after a restore of the role store

**Found by:** an independent tester (a model) of the recovery commands.

**How it showed:** Exit 1 and HTTP 503, also for the role changes since the restore.

**Cause:** The restored role record names the last role change, whose document no server has a copy of. The client failed the whole list at
a missing document.

**Fix:** The list ends at a role change that the store is confirmed to lack: by a read that follows a transaction on the role record.

**Cost:** One second more for such a list.

**Test:** `RoleStoreRestoreScenarioTest.historyEndsAtARoleChangeThatTheStoreHasLost`.

**What failed:** A transaction that checks for version 0 of the document. It conflicts also if the document is absent.
