# `complete` without `chunkCount` closed a load short after a replay

**Found by:** a reviewer (a model), by reading [the first fix](complete-closes-load-short.md). It was shown in the simulator.

**How it showed:** One failover lost chunk 2, and a second one lost chunks 2 and 3. After a replay of only the first report, `complete` closed the
load with two chunks.

**Cause:** A chunk in an epoch since the last loss counts as proof that the caller has continued from the first lost chunk. A replay's skip moves
the cursor in such an epoch too, and a cursor did not tell the two apart. A replay that stopped midway had the same effect.

**Fix:** A skip discards all earlier receipts of its cursor. A chunk now keeps that of its predecessor, and only a cursor with such a receipt reports its epoch.

**Rejected:** Keeping the old epoch in the receipt of a skip. Replicas that had applied one log with different releases would have different cursors.

**What failed:** A stalled attempt of the first lost chunk still counted as the caller's own. So [no chunk counts as proof any more](complete-closes-load-short.md).

**Cost:** One more receipt, 32 bytes, in a load's cursor. After any replay of a load's last chunks, `complete` needs `chunkCount`. No format changes.

**Test:** `LoadLossScenarioTest#completionWithoutACountIsRefusedAfterTheReplayOfAnEarlierReport`.
