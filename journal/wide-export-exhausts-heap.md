# `export` ran out of memory on a small, wide table

**Found by:** An independent tester (a model) of the clients and connectors.

**Symptom:** 160,000 rows of 1,000 mostly null columns exhausted a heap of 2 GiB.

**Cause:** A page is limited in bytes, and null columns take none until they are decoded. The Java client limited the cells of a page, and `TableScan` did not.

**Fix:** Both take the limit from `Limits.getMaxDecodedRowCount`.

**Cost:** A table with over 25 columns takes more requests to export.

**Test:** `PairCommandsTest.exportOfAWideTableReadsPagesWithFewRows`.
