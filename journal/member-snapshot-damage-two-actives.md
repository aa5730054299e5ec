# One flipped bit in a member's snapshot undid a failover

**Found by** a reviewer (a model) who read ZooKeeper's sources, and then showed it on real processes.

**How it showed.** A member returned after a failover and received a snapshot. With one bit of that file flipped, it restarted, later
led, and served the roles from before the failover. Both clusters acknowledged writes.

**Cause.** ZooKeeper skips a damaged snapshot, loads an older one, and replays across the gap that a received snapshot leaves in the log.
It only logs the digest mismatch. It also takes a damaged record or a missing file for the end of its log, and its epoch files have no checksum.

**Fix.** Each member has a `manifest` of one sector with a checksum: both epochs, its snapshot, and the last transaction that it may have
acknowledged. Every change takes effect with one write of it, after the files are synced and before the acknowledgement. At a start,
`VerifiedSnapshotLog` loads exactly that snapshot, replays without a gap to exactly that transaction, compares each digest, and removes
everything later. If anything fails, the member has no database and no vote. Its files stay until a quorum without it sends a snapshot.
A member whose digest differs from a running leader's gives up its vote in the manifest, and halts.

| option | why not |
| --- | --- |
| Refuse a skipped snapshot and a digest mismatch | A log without its end passes both checks. That member and a lagging one then elect a leader without a committed change. |
| Write the manifest without an fsync | After a power loss, a torn unacknowledged record and a damaged acknowledged one look alike. |
| Move damaged files aside at once | A read error that goes away would cost the member's data. If a wrong member leads, the two right ones mismatch. |

**Cost.** A commit takes two fsyncs on each member instead of one, so a follower is dropped at 2 s per fsync instead of 4 s. An epoch takes
one instead of three. A member that is more than 500 transactions behind always gets a snapshot. Only one snapshot is kept, so a store of one
member cannot fall back to an older one: it refuses to start, and needs `recover role-store`.

**What stays.** A whole directory from a backup is consistent, so the member cannot tell that it is old. A directory of an earlier release is
verified once without a manifest, which cannot show a missing end. If it already differs from the other two and leads, those two halt and lose their
votes, and the store needs `recover role-store`. An external ZooKeeper has none of this.

**Tests.** `VerifiedSnapshotLogTest#damagedFile*` flips a bit at, and cuts each file at, every offset. `MemberFaultTest#memberWithADamagedLog*` has
real members. Both fail with ZooKeeper's own reader. I feared false digest mismatches from snapshots that are written during transactions.
The runs in [member-synchronization-faults.md](member-synchronization-faults.md), with a snapshot every 200 to 400 transactions, had none.
