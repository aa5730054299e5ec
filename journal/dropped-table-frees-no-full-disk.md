# A dropped table frees no space on a full disk

**Found by:** An independent tester (a model) of the operator's tools.

**How it showed:** Writes had filled the disks to their reserve. Dropping one of two equal tables freed nothing in two minutes, and writes
stayed refused.

**Cause:** Tables share files. The rows are freed by rewriting a whole column family, whose live rows must fit into the free space.

**Open:** No fix was tried. It needs a compaction of one file at a time, and RocksDB's universal compaction drops the rows only together
with the newer file that has their range tombstone. Adding disk space ends the state, and no row is lost.

**Also after a discarded snapshot,** as a tester of recent fixes suspected. Its rows are freed at once only if their files have no other rows. Within twice the
reserve the others stay, and the next attempt has that much less space. In [one rejoin](stream-starves-snapshots.md), the last partition no longer fitted.

**Tests:** `BackgroundWorkTest#deletedHalfOfAFamily*` and `#discardedSnapshotBeside*`, both expected failures.

## With runs

Since [each partition owns its files](partition-files.md), a dropped table or a discarded snapshot frees its own files at once, and a shared file if the rest is small
(`RunCompactionTest#discardedSnapshotBesideLiveRowsIsFreedAtTheReserve`). A run that is half deleted still needs the space of its other half: `#deletedHalfOfARunIsFreedAtTheReserve` is the expected failure.
