# A link that was paused across the upgrade mixed two tables' rows

**Found by** an independent tester (a model) who tried the leads of earlier testers.

**How it showed.** A link of release 0.1.0 was paused. After the upgrade, its source table was dropped and created again. On `resume`
the link ran, and the target had the rows of both tables.

**Cause.** That release stored no bindings, and a paused link stored none either, so there was no old table id to compare.

**Fix.** [The check before a first binding](restored-source-resends-dropped-table.md) finds the earlier table in the target's cursors, and
stores the binding to that one. It runs for a paused link too. Storing the current table at the start would not have sufficed,
because the target may be unreachable until after the drop.

**Cost.** None beyond that check.

**Test.** `RecreatedSourceScenarioTest#pausedLinkWithoutABindingKnowsTheDroppedTable`.
