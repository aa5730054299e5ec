# RocksDB refused all compactions although the disk had space

**Found by:** an independent tester (a model) of the operator's tools, as a lead: after a drop, two servers with room for three column
families logged `did not complete: Undefined` for each compaction.

**Cause:** RocksDB's `SstFileManager` reserves the input of a compaction. When an automatic compaction is passed to the thread of the last
level, that reservation is never released. The leak grows by every full compaction. Once it exceeds the free space, nothing is compacted
until a restart, on any disk. In a probe, one automatic compaction of 25 MB left 25 MB reserved.

**Wrong guess:** that aborted compactions leak. Aborted, manual and urgent ones left nothing.

**Fix:** `ReservationLeak` measures the reserved bytes while no compaction runs, and raises the limit by them. The file manager has no getter,
so it is a binary search on its limit. An output that ended during the search would fail, so compactions wait for it at their start. A leak
that blocks compactions makes the store idle, and is then measured. The last level's thread reserves again before that, so small runs are
now merged by hand whenever a family exceeds half of the budget.

**Rejected:** No thread for the last level: full compactions would again take every thread ([stalls](compaction-stalls.md)). Adding each
compaction's input from a listener: RocksDB picks the files again, so the sum would drift. The property `num-running-compactions` as the
test for idleness: a refused compaction sleeps, and counts as running.

**Cost:** About 190 native calls each 100 ms. An automatic compaction that is picked during the search is repeated a second later.

**Disproved:** A tester suspected that the flush of a range delete during the search stops all writes, as RocksDB's manual says of a flush above the limit.
Without `paranoid_checks` it does not: `BackgroundWorkTest#flushAboveTheSpaceLimit*`.

**Test:** `BackgroundWorkTest#automaticFullCompaction*`. The tester's case was not run again on real processes.
