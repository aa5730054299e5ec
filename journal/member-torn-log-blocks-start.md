# A torn log write kept a member from starting

**Found by** an independent tester (a model) of the core, in random runs with power losses.

**How it showed.** A power loss dropped some sectors of an unsynced append. Each later start failed with "CRC check failed" or "invalid magic number".

**Cause.** ZooKeeper accepts a torn end only if the record's length or end marker is missing, but pages reach the disk in any order.

**Fix.** The [manifest](member-snapshot-damage-two-actives.md) names the last transaction that may be acknowledged. A start reads nothing after it, and cuts
the rest. The member keeps its vote, so a store of one member starts too. It costs nothing beyond the manifest.

**Test.** `VerifiedSnapshotLogTest#tornRecord*`, which fails with ZooKeeper's own reader.
