# After 30 days, the id of a complete load took another file

**Found by:** An independent tester (a model) of the clients, on real processes.

**How it showed:** 31 days after a load had completed, another file was loaded with its id. The loader exited with 0, but the rows had the
first load's version, so writes of the past month hid them.

**Cause:** The cursors and their hashes had expired, while the record was still there. A partition refused a complete load without a cursor
only if it had released that cursor early.

**Fix:** It also refuses one that opened more than 30 days ago, with `CONFLICT`. Without the hashes, it cannot tell the same file from another.

**A second round:** An open load had the same fault, which a developer (a model) found by reading, and the simulator showed. Its progress was also that of a
new load, so `complete` without `chunkCount` closed it with no chunks. Both now give `CONFLICT` for any load that opened more than 30 days ago and lacks a cursor.
Keeping the cursors of open loads was rejected: expiry depends on the stream alone, which does not say whether a load is open.

**Cost:** Running such a load again fails with its own file too. It needs another id with `--as-of`.

**Test:** `OldLoadScenarioTest#completeLoadRefusesOtherContentAfterItsCursorsHaveExpired` and `#openLoad*`.
