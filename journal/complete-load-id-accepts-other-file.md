# After 30 days, the id of a complete load took another file

**Found by:** An independent tester (a model) of the clients, on real processes.

**How it showed:** 31 days after a load had completed, another file was loaded with its id. The loader exited with 0, but the rows had the
first load's version, so writes of the past month hid them.

**Cause:** The cursors and their hashes had expired, while the record was still there. A partition refused a complete load without a cursor
only if it had released that cursor early.

**Fix:** It also refuses one that opened more than 30 days ago, with `CONFLICT`. Without the hashes, it cannot tell the same file from another.

**Cost:** Running such a load again fails with its own file too. An open load that was idle for 30 days still takes any content.

**Test:** `OldLoadScenarioTest#completeLoadRefusesOtherContentAfterItsCursorsHaveExpired`.
