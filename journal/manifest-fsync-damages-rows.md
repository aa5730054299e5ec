# One failed fsync made intact rows unreadable

**Found by:** an independent tester (a model) of storage.

**Symptom:** After `EIO` from the fsync of RocksDB's MANIFEST, the next start reported a missing file and a damaged replica. For a metadata
file, it set all rows aside.

**Cause:** A failed ingestion is not atomic: RocksDB deletes its link to the file, but the record may stay in the MANIFEST. The store then
deleted the staging link, the last copy.

**Fix:** Every ingestion keeps its staging file after a failure that ends the store. At open, `IngestionRecovery` links it to the missing
name of the same size and key range. RocksDB checks the file's unique id, so a similar file cannot hide a real loss. The cost is a second
open of RocksDB after such a failure. A store that an earlier release has left in this state has no staging file, and is repaired from
another replica.

**Tests:** `RowStoreRecoveryTest.openRestoresEachFileThatAFailedIngestionHasDeleted` and `similarStagingFileDoesNotHideALostFile`;
`RowFilesTest.ingestionThatFailsWithoutDamageKeepsItsStagingFile`.

**What failed:** The last test first ingested into a dropped family, for which RocksJava throws `IllegalArgumentException` and no
`RocksDBException`. It now occupies the next file names.
