# A fault during synchronization left a member hung, or unable to start

**Found by** a reviewer (a model) who read ZooKeeper's sources, and then showed it on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| After a failed fsync of a received snapshot, the member ignored SIGTERM. | ZooKeeper calls `System.exit` with a monitor that the shutdown hook needs. | Each exit is `Runtime.halt`. |
| After SIGKILL, each start failed with "The current epoch is older than the last zxid". | ZooKeeper stores the new epoch's transactions before the epoch. | Both take effect with one write of the [manifest](member-snapshot-damage-two-actives.md). A crash before it returns to the earlier state, with its vote. |
| By reading: a member could never follow again. | Two interrupted elections leave its accepted epoch above the leader's. | That leader steps down, and each election raises the epoch. |

Raising the epoch at the start would let an incomplete history win an election. Rejoining empty would leave no quorum while a site is down.

**Cost.** One election for each epoch by which a returning member is ahead.

**Tests.** `VerifiedSnapshotLogTest#crashAtAnyStep*`, `MemberFaultTest#memberKeepsItsVote*` and `#memberRejoinsAfterInterruptedElections*`.

**On real processes.** A preloaded library hit the Nth write, fsync, truncation, rename or deletion of one of three members, for each N through a commit and an election
(as leader and as follower), a start, and a synchronization by transactions, by snapshot and from an empty directory. That made 130 faults with SIGKILL, and 130 with EIO or
a short write and ENOSPC. Except for the empty member, another member was down when the victim restarted, so each quorum needed its vote. Six sessions raced compare-and-sets throughout.
No version was lost or had two values, every failed member exited, and every quorum formed without an operator. Each is one run, of a harness that is not in the repository. It did not discard unsynced pages.
