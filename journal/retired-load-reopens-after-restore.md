# A retired load's id was accepted again after `recover role-store`

**Found by:** a reviewer (a model), who compared the manual's pages. It was shown in the simulator, with a store from which the test deletes what no server has a copy of.

**How it showed:** A load had ended, and 10,000 later ones had too. After the role store was restored, its id opened again. If its cursors were gone as
well, its rows got a new version, and replaced later writes.

**Cause:** The retired ids were only in the role store's Bloom filter. A restore writes the documents that servers hold, and they held no shard of it.

**Fix:** Every server watches the shards, and has them among its copies. It also adds the id of each ended load whose record it forgets, so no copy lacks both.
A restore writes the shards first, and from files it takes the union of their bits.

**Rejected:**

- Refusing only old ids after a restore. An id has no time, and refusing all would end all loading.
- Plain copies. A shard with one id has up to 2 KiB, so some thousand retired loads would add 11 MB to the file that each role change waits for. The copies are compressed.
- Reading all shards again on each new connection, which would delay the requests of a failover. Only a server that has missed changes of loads reads them again,
  one a second.

**Cost:** None of memory or disk before the first load is retired. Then a server's heap and its `role-store.json.gz` grow with the retired ids, to at most 8 MiB of
bits, and role changes wait for that longer file; this was not measured. A starting server reads up to 4,096 more documents. Ids that an earlier restore has lost stay lost.

**Test:** `PruningScenarioTest#retiredLoadDoesNotOpenAfterARestore*` and `RetiredLoadsCacheTest`.
