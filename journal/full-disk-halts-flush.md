# A disk that other files had filled ended the server

**Found by:** an earlier test with real disk errors, by a model.

**How it showed:** The next flush failed with `No space left on device`, which is fatal. Even an idle server flushes every 30 s.

**Cause:** A flush began whatever the free space was.

**Fix:** A flush waits until the disk has space for it, or a quarter of the reserve. On an emulated disk without a free byte, a server ran
for 75 s, answered reads, refused writes, and accepted them again once there was space.

That left three exits: the space ends during a flush, the log needs a new file, or the server starts. A second fix covers them:

- A failed create, rename or write of the log or of a row file is repeated until it fits (`FullDiskRetry`). The same bytes go to the same offset.
- A failed fsync cannot be repeated, and RocksDB's own writes cannot be reached. The server reopens its stores inside the process, as after a crash.
- An open that fails for space deletes a ballast file of 4 MiB, and is repeated until it succeeds (`StartSpace`).

**Rejected:** Only reopening. The server would then answer nothing, not even `status`, in the common cases. Retrying on the log's spare
thread would block the deletions that free space.

**Cost:** 4 MiB of disk. A reopen counts as a crash, so the replicas wait for the other voters' logs. While a flush waits, no rows expire.

**Remaining:** If the other writer takes the ballast's space too, the server answers nothing until there is space. Java tells `ENOSPC` only by
its text, so with translated system messages the server exits as before. The first start of a new server, and the extraction of native
libraries into a full temporary directory, can still fail. `WriteAheadLogTest#logOpensOnADiskWithout*` and
`StartSpaceTest#startWaitsAfterATranslated*` are expected failures.

**Tests:** `BackgroundWorkTest#flushWaits*`, `WriteAheadLogTest#fullDiskDelays*` and `#closeOnAFullDisk*`, `BatonServerTest#storeThatFails*`,
`StartSpaceTest`. On a real server, a preloaded library failed writes, fsyncs, links and creations with `ENOSPC` under load.
