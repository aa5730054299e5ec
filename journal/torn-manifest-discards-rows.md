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

**Remaining:** If one append holds several records and a later one is intact, or the tear is in the old part of a rewritten sector, the rows are
still set aside. That looks the same as damage to synced records.

**Cost:** None.

**Tests:** `RowStoreRecoveryTest#tornLastManifestRecord*` and `TornManifestTest#torn*` fail without the fixes. `TornManifestTest#damaged*` show the refusals.
