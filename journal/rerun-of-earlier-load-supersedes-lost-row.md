# A rerun of an earlier load made the replay drop a later load's rows

**Found by:** An independent tester (a model) of the fixes of loads.

**How it showed:** A failover lost two loads with one `--as-of`, and the export was incomplete. After the earlier load had run again, the
replay marked the rows of the later one superseded, and exited with 0.

**Cause:** A [fix of undecided rows](stopped-load-undoes-replay.md) overlooked that the other load can repeat a lost row, which an
incomplete export lacks.

**Fix:** That fix is undone.

**Test:** `LoadLossScenarioTest#rerunOfAnEarlierLoad*`.
