# After a salvage, a link brought back deleted rows

**Found by:** A developer (a model) of `salvage`, by reading. The simulator then showed it.

**How it showed:** The pair had deleted a row of a link, and `recover --allow-empty` emptied its partition. The link sent its table again,
with that row.

**Cause:** The emptied partition has neither the tombstones nor the horizon. It [accepts rows of any age](salvage-overrides-link-rows.md)
for the salvage file, and only the runbook told the operator to resume links with `--skip-before`.

**Fix:** The lost horizon was at most one grace period before the recovery, and the target reports that time with each cursor. A link
without `--skip-before` stalls at an older row for that partition, and its error names the choices.

**Rejected:** A refusal by the target. The true horizon is often far lower, or the table had none, and the operator must be able to let the
link restore those rows.

**Cost:** The partition does not know which tables had deletes. So every link with such old rows needs `--skip-before` once,
also a later one, unless [its target table is newer](emptied-partition-refuses-old-load.md). Two more fields in `CursorResponse`.

**The second fix:** Any `--skip-before` counted as the operator's choice, also one from before the recovery. The source now stores when the option was
passed, and the target reports the time of its recovery. An earlier option skips its rows, and stalls at the other old ones. Passing the same time again
resumes the link. The links document has one more optional field, and an option that an earlier release stored counts as earlier.

The target's epoch would need no clock, but `inbound resume` does not contact the target, and the source's view of it may be old.

**Remaining:** The two times are from different clusters, so an option that was passed while the source's agreed time was wrong can be misplaced by that error.
Later deletes come back only with the salvage file, so until it is loaded, a running link's rows are visible.

**Test:** `LinkRecoveryScenarioTest`.
