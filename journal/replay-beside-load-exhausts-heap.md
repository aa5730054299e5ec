# A replay beside a resumed load runs out of heap (open)

**Found by:** an independent tester (a model) of loads and the replay.

**How it showed:** With a heap of 256 MiB and 900,000 lost rows, the command logged an `OutOfMemoryError`, and did not exit.

**Cause:** By reading, `LossReader` replays a partition again whenever the load has saved a chunk meanwhile, and the callback of each pass
keeps its last page.

**Fix:** Not tried. The passes can be a loop in the first reader.

**Test:** None yet.
