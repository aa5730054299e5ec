# A link's transfer that began before `recover --allow-empty` brought back deleted rows

**Found by:** A developer (a model), by reading, for a backfill. The simulator showed it for a transfer from the log too.

**How it showed:** A new link had read the target's cursors when the target's partition was lost. After the recovery it sent a row that the target had deleted
more than a grace period before, and did not stall.

**Cause:** A sender learns of [a lost horizon](link-revives-rows-after-salvage.md) when it reads the cursors. A recovery resets them to 0, so a running transfer
meets a gap and reads them again, unless its next batch continues the cursor 0.

**Fix:** Such a batch is valid only in the epoch in which the cursors were read. In a later one, the link reads them again.

**Rejected:** Ending every transfer at the next tick after a new epoch. The pipeline resends before that tick, and a switchover would restart each backfill.

**Cost:** A role change restarts a transfer whose first batch to a partition is unconfirmed. A backfill has sent no row by then.

**Test:** `LinkRecoveryScenarioTest#transferThatBeganBeforeTheRecovery*`.
