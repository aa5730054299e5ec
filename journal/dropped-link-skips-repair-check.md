# A link that was dropped during a time repair lost later writes

**Found by:** A developer (a model), by reading. The simulator then showed it.

**How it showed:** Source and target had the same wrong time. The link was dropped, the source was repaired and written to, and then the target was
repaired. A new link reached `pendingPositions` 0, but an update and a delete had no effect in the target.

**Cause:** [A source's repair waits for its targets](source-repaired-before-target.md), but a dropped link has no addresses to ask. The target's rows kept
versions above the source's later writes.

**Fix:** Before a partition begins a repair, the role store marks each table of a dropped link. `inbound create` refuses such a table as it refuses one whose
tombstones were collected: until the table is empty in the target, or the operator passes `--accept-stale-rows`.

**Rejected:** Comparing the target's clock when the new link starts. After the target's own repair, or once the wrong time has come, that clock is normal.
Reusing `tombstonesCollected` as the mark would have released the tombstones early.

**Cost:** The refusal also applies if the target never had a row from the future. A source with dropped links needs its role store to begin a repair. The
links document has one more optional field. A repair by an earlier release has left no mark.

**Test:** `LinkTimeRepairScenarioTest#linkThatWasDroppedDuringTheRepair*`.
