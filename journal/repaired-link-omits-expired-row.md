# A repaired link omitted an update that had expired

**Found by:** An independent tester (a model) of the links and the time repair, on real processes.

**How it showed:** The table expired rows by a column outside the key. After the source's `repair-time`, the target kept the rows from
before their update, at `pendingPositions` 0.

**Cause:** [The comparison with the stored row](repaired-link-stalls-at-horizon.md) took the tombstone that expiry leaves for a later
delete, which the log would have.

**Fix:** Against a tombstone with a lower version, a client's row is sent with that version, and a later delete wins the tie. A load's row
is sent as a delete, since it may have lost against an earlier one.

**Cost:** None.

**Test:** `LinkTimeRepairScenarioTest#updateThatHasExpired*`.
