# A member survived ENOSPC with a gap in its log

**Found by** an independent tester (a model) of suspected bugs.

**How it showed.** The leading member's disk was full for some seconds. It kept running, and in two of six runs could not start afterwards:
"Committed proposal cached out of order".

**Cause, fix and cost** are those of [a failed fsync](member-disk-error-two-actives.md). One more hazard came from reading: after a failed write,
ZooKeeper's `close` can still rename a partial snapshot over an intact one of the same name. A member now never writes its current snapshot again.

**Tests.** `MemberFaultTest#leaderEndsAtEachFailedStep*` fails the append too. `VerifiedSnapshotLogTest#directoryOfAnEarlierRelease*` opens a log with such a gap.
