# A replaced replica with a full disk could not export its rows

**Found by:** a model, by reading the code. The simulator then showed it.

**How it showed:** A server that returned after `recover` with its disk below the reserve exported no row. It kept its old replicas, and its
partitions refused all writes.

**Cause:** The export is written to the same partition, which refuses writes while any of its servers is full. That included the exporting server,
which frees its disk only after the export.

**Fix:** For an export's rows, only the disks of the leader and the voters count. A replaced replica has no vote, and receives no entries.

**Cost:** A learner that has caught up may receive exported rows below its reserve.

**Test:** `RecoveryExportScenarioTest#replacedReplicaWithAFullDisk*`.
