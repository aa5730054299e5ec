# `verify` did not compare the exports of loss reports

**Found by:** A reviewer (a model), by reading.

**How it showed:** `verify` said that all replicas were equal without reading the exported rows, which are the only copy of a lost tail
after a rejoin.

**Cause:** It compared the tables of the catalog, and the exports are hidden tables.

**Fix:** Without `--table`, it also compares the export of each retained report.

**Cost:** At least one more page per partition and report.

**Test:** `FailoverCommandsTest#lostRowsAreReportedReplayedAndRewound` counts the compared rows.
