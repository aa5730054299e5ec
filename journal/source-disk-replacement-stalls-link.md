# A replaced disk in the source stalled a healthy link

**Found by** an independent tester (a model) of the connectors.

**How it showed.** After the disks of a source had been replaced in turn, a link without a backlog stalled with "below horizon", and
only `--skip-before` ended that.

**Cause.** An idle cursor in the target trails by up to 10 s, so it lay before the snapshot of the rebuilt replica. That replica
took its leadership back and backfilled the table, and its old rows met the target's horizon.

**Fix and cost.** See [the same cause with a paused link](source-disk-replacement-drops-link-rows.md).

**Test.** `LinkLogScenarioTest`, which requires that no backfill page is sent.
