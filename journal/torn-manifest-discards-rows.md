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

**Remaining:** An append that is torn in a middle sector, or filled with stale bytes instead of zeros, still sets the rows aside.

**Cost:** None.

**Test:** `RowStoreRecoveryTest#tornLastManifestRecord*` fails without the fix.
