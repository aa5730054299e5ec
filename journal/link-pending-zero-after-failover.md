# A cut-off link reported no backlog for rows that a failover had lost

**Found by** an independent tester (a model) who tried the leads of earlier testers.

**How it showed.** A link delivered 1,000 rows to an Active whose Standby was cut off. The source was then cut off too, and the pair
failed over. `pendingPositions` stayed 0, and the new Active had none of the rows.

**Cause.** An idle table's confirmed position followed the source's log without any contact with the target.

**Fix and cost.** A backlog of 0 needs [a recent strong read on the Active](link-pending-zero-with-stale-catalog.md). A new epoch of the
target also makes the backlog unknown until the cursors have been read again.

**Test.** `LinkStatusScenarioTest#rowsThatAFailoverLosesDuringACutArePending`.
