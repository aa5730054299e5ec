# The seal of a restored Active hid a lost write

**Found by:** the simulator, in seeds that restore all disks of the Active, once its clients were no longer blocked meanwhile.

**How it showed:** A report said "not lost" of a write that the restore had erased, or called an export complete that lacked such writes.

**Cause:** When a failover begins, the old Active seals its stream. On restored disks the seal took the position of an erased write, and the
cut then counted it as that write. A stream that was behind the cut also noticed its rollback only if it was filled from the log, and not by
a snapshot.

**Fix:** A stream that may have gone back is sealed only once the cut is decided. An old Active records its rollback on any evidence of it:
a record, a snapshot or the cut.

**Cost:** None that is known.

**Tests:** `RestoredMajorityScenarioTest.abortedFailoverHidesNoErasedWrite` and `oldActiveBehindTheCutReportsAnIncompleteExport`, which passed before too. Only seeds have shown the case of the snapshot.

**What failed:** The checker had been given an exemption for a bulk row at such a cut. A second reader (a model) objected. The exemption is
gone, and only rows that a restore has erased may now be missing from an export.
