# The salvage procedure discarded a link's backlog, and undid deletes

**Found by:** an independent tester (a model) of the recovery commands.

**Symptom:** After the runbook's procedure, a link delivered an update and a delete without effect, and brought back a row that the pair had
deleted.

**Cause:** The file had neither versions nor tombstones, and `load --as-of` raised every row to the time of the salvage, above the backlog.

**Fix:** Each line has its version, and deletes are lines too. `load` recognizes the file and writes it as a producer of kind INBOUND, like
a loss replay, so the documented commands stay the same. It skips a key that is stored at the same version, since a later position would win
against a resent chunk. `salvage` syncs the file.

**What failed:** Old versions met the horizon: one delete by an application after the recovery moved it to seven days ago, and every older
row was refused. A stream that begins after epoch 1 now keeps its horizons at 0 for one grace period. The first attempt took that time from
the loss report, whose `activationVersion` is 3 for an empty stream. The test first passed through a complete log: a damaged leader still
sends its log, and a short one rebuilds every row.

**Remaining:** Tombstones that were collected before the damage are gone, and the emptied partition accepts a link's backfill of any age.
`salvage` prints the old horizon, and the runbook resumes links with `--skip-before`. [A link now stalls without it](link-revives-rows-after-salvage.md).

**Cost:** The restore sends one batch at a time, after a look-up. Its cursor holds the horizon for 30 days. The response to a salvage
request has another field.

**Test:** `PairCommandsTest#salvagedRowsAndDeletes*`, `SalvageScenarioTest#emptiedPartition*`, `SalvageReaderTest#everyRow*` and
`SalvageLineTest`.
