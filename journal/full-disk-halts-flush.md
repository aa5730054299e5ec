# A disk that other files had filled ended the server

**Found by:** an earlier test with real disk errors, by a model.

**How it showed:** The next flush failed with `No space left on device`, which is fatal. Even an idle server flushes every 30 s.

**Cause:** A flush began whatever the free space was.

**Fix:** A flush waits until the disk has space for it, or a quarter of the reserve. On an emulated disk without a free byte, a server ran
for 75 s, answered reads, refused writes, and accepted them again once there was space.

**Still open:** The server still exits if the space ends during a flush, if the log needs a new file, or if it must write another file, and
it cannot start on a full disk. While the flush waits, no rows expire. A ballast file would help only until the other writer has taken its
space too; I did not try it.

**Tests:** `BackgroundWorkTest#flushWaits*`. `WriteAheadLogTest#fullDiskIsFatal*` shows the exit for the log.
