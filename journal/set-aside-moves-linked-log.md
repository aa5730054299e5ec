# Setting data aside moved a linked or mounted directory

**Found by:** an independent tester (a model) of storage, by reading.

**Symptom:** In a unit test, the symbolic link `log/` itself went to `set-aside/`. The new log would be on another disk, and the old files
would never be deleted. A mount point cannot be renamed at all.

**Cause:** `DataDirectory` renamed `log/` and `rows/`.

**Fix:** The files of a linked or mounted store move to a `set-aside/` inside it. That is not atomic, so they go to `set-aside.tmp` first,
and a start that finds this directory completes the move.

**Cost:** None.

**Test:** `DataDirectoryTest#linkedLogDirectory*` and `#openCompletes*` fail without the fix. A mount takes the same path, but is not
tested.
