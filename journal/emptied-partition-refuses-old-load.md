# Old loads were refused where no delete could be undone

**Found by:** An independent tester (a model) of [the guard for old loads](load-revives-rows-after-salvage.md), on real processes.

**How it showed:** A load with an `--as-of` of 30 days ago got "a recovery has emptied partition=3" in a table that was created after the
recovery, and in a new pair that had failed over before its Standby had a record. A link to a later table stalled likewise.

**Cause:** Any stream that began after epoch 1 counted as emptied, for every table.

**Fix:** Loads and links share one rule, `LostHorizon`. A partition has none unless the role store has a recovery of it or a promotion. A table stores the epoch of
its creation, and is exempt if the stream had begun by then. The refusal of an older table names three ways forward: a later `--as-of`, a new table, and
a file with a `$version` in each line.

**Rejected:** A creation time. After a time repair, a table that was created under a fast clock would seem newer than the recovery.

**Remaining,** by reading; each is a needless refusal with those remedies:

- A table of an earlier release has no epoch, and counts as older.
- In a pair that failed over before its first record, a later last resort turns the guard on for the tables from before that failover.
- After 1,024 further role records, the stream knows only an upper bound of its first epoch.

**Cost:** An optional field in the catalog's tables, and 8 bytes in `CursorResponse`.

**Test:** `OldLoadScenarioTest#pairThatFailsOver*`, and `#tableThatIsCreatedAfter*` there and in `LinkRecoveryScenarioTest`.
