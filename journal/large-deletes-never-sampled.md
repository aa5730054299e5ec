# A few deletes of large rows never freed their space

**Found by:** a model that read the storage layer. It was confirmed in a unit test, not on real processes.

**How it showed:** After deletes of the 8 rows that took nearly all of a store with 20,000 small ones, no estimate of garbage was due, and
so no compaction.

**Cause:** Each new entry was assumed to replace a row of the mean size.

**Fix:** Once the estimate is 5 minutes old, each entry since then counts as a row of the largest size.

**Cost:** A store with few writes is sampled up to once in 5 minutes.

**Test:** `BackgroundWorkTest#fewDeletes*`.
