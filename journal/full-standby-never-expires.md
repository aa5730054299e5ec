# A Standby at its disk reserve never freed expired rows

**Found by:** an independent tester (a model) of the storage layer.

**How it showed:** Both clusters reached the reserve together. The Active dropped its expired rows and took writes again; the Standby kept
them, and replication stopped for good.

**Cause:** A full Standby discarded every record. Only records advance the time and the horizons by which rows are reclaimed.

**Fix:** The Standby takes rows down to a quarter of its reserve, which covers what the Active has admitted above its own. Below that, it
still takes each next record that has no rows.

**Wrong guess:** I first told the records apart by their type. An idle inbound link sends empty batches, which stopped the stream again
after 10 s.

**Still open:** A Standby whose disks cannot hold the Active's largest amount of rows stops with rows next in its stream, and needs more
space from an operator. Reclaiming ahead of the stream would need a new log record, and would make the replicas differ at a checkpoint. I
did not try it.

**Tests:** `DiskSpaceScenarioTest#standby*`. `#standbyWithoutSpaceForTheNextRows*` is expected to fail.
