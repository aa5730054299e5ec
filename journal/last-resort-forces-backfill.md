# A last resort in a link's target forces a backfill (no bug)

**Found by:** A developer (a model), by reading.

**The suspicion:** The source releases its log once the target's Standby has the rows, or its Active while the Standby is Offline. A fork or a last resort can take
the target back before that position, and the link then needs a backfill.

**Decision:** That breaks no promise. A link promises to send lost rows again, and to backfill beyond its log. Only a log that is never released could avoid it.
The simulator shows that the backfill restores the lost rows and deletes. The manual did not list this cause of a backfill, and now does.

**Its limit:** If the target goes back by more than the source's grace period, the source may have collected a tombstone. [The table then stalls](promoted-target-keeps-deleted-rows.md).

**Test:** `LinkRecoveryScenarioTest#rowsAndDeletesThatALastResortHasLost*`. A fork was not run; the link sees only lower cursors in both cases.
