# A retired load's id is accepted again after `recover role-store` (open)

**Found by:** a reviewer (a model), who compared the manual's pages. It was shown in the simulator, with a store from which the test deletes what no server has a copy of.

**How it shows:** A load has ended, and 10,000 later ones have too. After the role store is restored, its id opens again. If its cursors are gone as
well, its rows get a new version, and replace later writes.

**Cause:** The retired ids are only in the role store's Bloom filter. A restore writes the documents that servers hold, and they hold no shard of it.

**Fix:** None was built. Every server would have to watch 4,096 shards, keep up to 8 MiB of them, and save them beside the copy of its documents, which is
rewritten at each change. An id has no time, so a restore cannot refuse only old ones; refusing all would end all loading.

**Test:** `PruningScenarioTest#retiredLoadDoesNotOpenAfterARestore*`, which is expected to fail.
