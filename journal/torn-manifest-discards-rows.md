# A torn append to RocksDB's manifest set all rows aside

**Found by:** an independent tester (a model) of the core, in random power losses with one server per cluster.

**Symptom:** The file system kept the new length of the manifest, but not its last sector. The server moved `rows/` to `set-aside/`, and
rows that were acknowledged long before could not be read.

**Cause:** RocksDB ignores a last record that is short, but reports one with a wrong checksum as corruption.

**Fix:** After an open that reports damage, `TornManifest` truncates the zeroed sectors at the end, and the open is repeated. Nothing has
relied on a record that was not synced. If the zeros have replaced synced records, the store opens at an earlier checkpoint, and a missing
file or a gap to the log counts as damage, as always.

**Rejected:** Dropping any invalid last record. A flipped bit in a synced compaction's record would make RocksDB delete that compaction's
output, the only copy.

**Second fix:** An append can also be torn in a middle sector, or show stale bytes. No checksum tells that from later damage, but the files do.
An invalid tail in which no record starts is dropped if a read-only open of the earlier records finds all their files, so no compaction or drop
has completed, and if each checkpoint file that they lack still has its staging link, so it was never reported as durable.

**Third fix:** RocksDB appends the records of concurrent flushes and compactions together, so a later record can be intact. The same proof covers
that, with one more condition: the earlier records must list every merge of checkpoints. Several lost records can hide completed checkpoints that
were merged only with each other, which deletes no listed file and leaves no ingested one.

**Remaining:** The rows are still set aside if such an append ends a merge of checkpoints, since its output looks like that of the completed one. So they
are if the tear is in the old part of a rewritten sector, which is damage to synced records.

**Wrong guess:** That the tests which damage each record in turn proved the refusals. They passed without the new condition, because the first refusal
had left the `CORRUPT` file.

**Cost:** None.

**Tests:** `RowStoreRecoveryTest#tornLastManifestRecord*` and `TornManifestTest#torn*` fail without the fixes. `TornManifestTest#damaged*` show the refusals.
`#tornAppendOfSeveralRecordsWithAMerge*` is an expected failure.
