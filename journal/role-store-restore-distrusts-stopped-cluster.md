# After a restore of the role store, a stopped cluster had no quorum on intact disks

**Found by** an independent tester (a model) of the recovery commands, on real processes.

**How it showed.** East was powered off while the role store was restored from west. On its return, all its servers reported `UNTRUSTED_DISK` and `NO_QUORUM` for good.
Only `recover --accept-data-loss` ended that.

**The cause.** The restored records name no disk, so every disk counted as unknown, and all members got new ids. No quorum was left to admit them.

**The fix.** Against a restored record, a disk with replicas is treated as after a crash, which needs no witness: see [role-store-restore-trusts-old-disk](role-store-restore-trusts-old-disk.md).
An empty disk still gets new ids, and so does one that a running server knows to be old.

**What was rejected.** The running servers could supply what they have observed of the stopped ones. That fails if they have restarted too, as in the tester's case.

**What it costs.** Nothing beyond the other fix.

**Tests.** `RestoredRecordScenarioTest#clusterThatWasDown*` and `#emptyDisk*`.
