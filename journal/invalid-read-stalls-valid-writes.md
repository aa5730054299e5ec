# A read with an invalid key stalled the client's writes

**Found by:** An independent tester (a model) of recent fixes. [The fix for recreated tables](recreated-table-refuses-valid-row.md) had introduced it.

**Symptom:** Beside ten such reads a second, the median write to that table took 84 ms instead of 8, and 3.1 s while the role store was paused.

**Cause:** The read fetches the catalog before it fails. It waited in the queue that keeps a table's writes in order, so they waited behind it.

**Fix:** Lookups that need no order have a queue of their own.

**Cost:** A read and a write that both lack a table fetch the catalog separately.

**Test:** `ClientCoreTest.readWithAnInvalidKeyDelaysNoWrite`.
