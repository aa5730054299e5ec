# An upgrade stalls a resumed link, and refuses `complete` without a count (no bug)

**Found by:** An independent tester (a model) of loads and links, on real processes.

**How it showed:** After a recovery, an earlier release got `--skip-before` for a link, and opened a load. After the upgrade, the link stalled at its next old row, and
`complete` without `chunkCount` got `CONFLICT`.

**Cause:** The earlier release stored neither when the option was passed, nor the epoch in which the load opened.

**Decision:** The refusals stay. Its documents are the same whether the option or the load came before the loss or after it. If it came before, accepting it
[revives deleted rows](link-revives-rows-after-salvage.md) or [closes a load short](complete-closes-load-short.md). A load's opening time proves nothing: a record that
was created again from its cursors has a later one.

**Upgrade step:** After any `recover --allow-empty` under an earlier release, pass each link's `--skip-before` again; the same time will do. Complete the loads that were open at the
upgrade with `chunkCount`. Both errors name that remedy.

The tester also saw a malformed `CursorResponse` between two unreleased builds. The released ones have wire version 1, and are refused by the preface.

**Test:** `LinkRecoveryScenarioTest#skipTimeThatIsRepeated*` and `LoadResumptionScenarioTest#completionWithoutACountIsRefusedAfterALoss` show the remedies.
