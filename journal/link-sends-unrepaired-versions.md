# After `repair-time` on its source, a link lost later writes and deletes

**Found by:** An independent tester (a model) of the connectors.

**How it showed:** A source wrote three rows with its clocks 90 s ahead, and was repaired. The link stalled until the wrong time had come,
and then replaced the later updates and a delete with the old rows, for good.

**Cause:** The repair lowers versions only in the row store. The link read the log, whose batches keep their versions.

**Fix:** A link sends nothing while its source's stream is in the future or being repaired, and says so in its status. It never reads the
log across a repair record; a backfill sends the repaired rows. The target accepts versions up to 5 s ahead, so a repair on a single cluster
begins only once the links have been stopped for 6 s. Otherwise a row that had just been delivered would outrank the first writes after the
repair.

**What failed:** A first draft only ended the log transfer at a repair, and the link then opened the same log again. Its test never reached
the bug, because a source takes its time from the target unless the link is cut. Lowering the versions in the link to the present was
rejected: they would still outrank the writes since the repair.

**Cost:** One backfill of each linked table after a repair, [since removed](repaired-link-stalls-at-horizon.md), and up to 6 s before a repair of a single cluster begins.

**Tests:** `LinkTimeRepairScenarioTest`. It checks the 6 s wait, but does not show the wrong row that the wait prevents: in the simulator, the source
always had the target's time before it could deliver a row from the future.
