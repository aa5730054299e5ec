# One failed fsync on a member undid a failover

**Found by** an independent tester (a model) of operations.

**How it showed.** The leading member's fsync blocked during a failover, and then failed. The member stayed up. After a rolling restart it
served the roles from before the failover, and both clusters acknowledged writes.

**Cause.** The leader had applied transactions that only its followers logged. When its log thread died, ZooKeeper rejoined from the state in
memory, which left a gap in the log. The next start replayed across it.

**Fix.** Every disk operation runs through `MemberFailureGuard`, which halts the process at the first error, and fails all later operations.
Before each vote, the state in memory must equal the [manifest](member-snapshot-damage-two-actives.md). The restarted member keeps its vote.

**What would not work.** No handler of uncaught exceptions fires, because ZooKeeper catches the error. Its shutdown retries the failed fsync and then acknowledges.

**Cost.** A member needs its supervisor, as the systemd unit already assumed.

**Tests.** `MemberFaultTest#leaderEndsAtEachFailedStep*` and `VerifiedSnapshotLogTest#failedSync*`. Both fail if the guard ignores errors.
