# A failover's report stays open after the new Active is emptied

**Open.** Found by a model in the simulator, while writing the test of [another finding](checker-requires-released-rows.md).

**Symptom.** After a failover, and before the old Active returns, the new Active loses every disk and is recovered with `--allow-empty`. When the old Active returns, the failover's report does not become final until the emptied partitions have reached their old cut positions again. The export and a rejoin wait for that report.

**Cause**, from reading the code. `StreamComparison.compareUpToCut` ignores a summary whose head is below the cut, and the emptied stream starts again at position 0.

**Fix.** None was tried. A head below the cut may also belong to a stream that is still catching up, so the comparison would have to tell the two apart.

**Test.** `ReleasedRowExportScenarioTest#reportBecomesFinalWhileTheEmptiedStreamIsBelowTheCut` is an expected failure. The other test of that class writes past the cut, and gets the final report.
