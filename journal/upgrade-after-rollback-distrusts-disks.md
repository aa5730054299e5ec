# An upgrade after a rollback distrusted every disk

**Found by** an independent tester (a model) of operations, on real processes.

**How it showed.** A pair was upgraded from 0.1.0, rolled back before its first checkpoint, and upgraded again. All servers reported `UNTRUSTED_DISK`, and no partition had a quorum.

**The cause.** Release 0.1.0 writes a server record without a run, and leaves the disk's list of runs alone. `DiskHistory` assumed that such a record precedes the oldest run, so its higher sequence looked like lost writes.

**The fix.** Such a record is compared with the sequence at which the current run has started. It costs nothing.

**Test.** `DiskWitnessTest#recordOfAReleaseWithoutRuns*`.
