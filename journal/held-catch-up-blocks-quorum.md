# A catch-up that was held for disk space blocked the quorum

**Found by:** An independent tester (a model) of the core, in the fix of [a rebuild that fills disks](rebuild-fills-disks.md).

**How it showed:** A voter with less than a quarter of its reserve free lacked 24 small rows. After a second server died, strong reads
failed, and a switchover rolled back. `status` blamed the healthy server.

**Cause:** The leader withheld committed rows from that voter even if no majority existed without it. The new term's entry and the fence
follow those rows.

**Fix:** A voter that the quorum needs catches up down to an eighth of the reserve. A held voter shows `COPY_LACKS_SPACE`.

**Cost:** Less space remains for its merges. Below that eighth, the partition still waits for space.

**Test:** `DiskSpaceScenarioTest#voterBelowTheFloor*`.
