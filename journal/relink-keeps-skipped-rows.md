# A link with a lower skip time never sent what had been skipped

**Found by:** An independent tester (a model) of the clients and connectors, on real processes.

**How it showed:** A link with `--skip-before` was dropped, and created again without it. It showed `running` and `pendingPositions` 0, but the target
lacked 40 rows and kept a deleted one. `resume` with an earlier time did the same.

**Cause:** Cursors advance past skipped rows, and outlive the link. Nothing recorded the skip time that they were valid for.

**Fix:** The change that lowers a skip time, or drops its link, stores it in the tables' bindings. Under a lower one, a table stalls with an unknown backlog,
until the time is raised again, the target has a new table, or `--accept-stale-rows` begins a new generation of cursors.

**Rejected:** A new generation without the operator. The source may have collected the tombstones of skipped deletes, and new cursors cannot
show a rollback of the source.

**Cost:** An optional field in the links' document. A new link must repeat the skip time of its predecessor. A time that an earlier release has lowered or dropped is unknown.

**Test:** `RelinkScenarioTest#newLinkWithoutTheSkipTime*` and `#lowerSkipTime*`.
