# A replay beside a resumed load ran out of heap, and did not exit

**Found by:** an independent tester (a model) of loads and the replay.

**How it showed:** With a heap of 256 MiB and 900,000 lost rows, the command logged an `OutOfMemoryError`, and did not exit.

**Cause:** `LossReader` replays a partition again whenever the load has saved a chunk meanwhile. Each pass started the next from its own callback,
and so kept its last page. A command's event loop only logged what a task threw, and the main thread waited for that task's result.

**Fix:** The first reader starts every later pass, and keeps none. A command whose event loop runs out of memory says so, and exits with 1.

**Rejected:** `-XX:+ExitOnOutOfMemoryError`, as for servers. It exits with 3, which means that a role change was not started, and it would preempt
the loader's own message about a large row.

**Cost:** None. Beside a load that keeps saving chunks, the passes still repeat until it has passed its lost ones.

**Tests:** `LoadLossScenarioTest#replayBesideAResumedLoadRetainsNoEarlierPasses` and `PairSessionTest`.
