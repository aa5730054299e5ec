# One row below the horizon blocked a whole replay

**Found by** an independent tester (a model) of the recovery commands.

**How it showed.** A failover lost one row of a load with an old `--as-of`, and 200 client writes. An unrelated delete then raised the
table's horizon. Each replay exited with 1, and restored none of the 200 rows.

**Cause.** The replay did not know the horizon. The leader refused the page's batch for its oldest row, and any refusal ended the scan.

**Fix.** A look-up returns the horizon. A row below it is `undecided`, or `recovered` if the Active has its content, and is left out of the
batch. If the horizon rises between the look-up and the write, the keys are marked again.

**Rejected.** Raising the row to the horizon revives it if a later delete has been collected.

**Cost.** `LookupResponse` has one more field.

**Tests.** `ReplayScenarioTest#rowBelowTheHorizonBlocksNoOtherRow` and `#horizonThatRisesDuringTheReplayBlocksNoOtherRow`.
