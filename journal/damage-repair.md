# Damage repair: a flipped bit costs one replica's rows, and no vote

## The problem

Release 0.1.0 set a server's whole disk aside for any checksum error. One flipped bit on each of two servers, in different
partitions, cost every partition its quorum, although each row had two good copies. It also dropped an invalid last batch
of the log as torn, so a flipped bit there lost an acknowledged write without a report.

## Rows and log entries

Raft's promises are in the log, and rows are derived from it. So a replica with damaged rows keeps its member id and
takes a snapshot. RocksDB removes a damaged file only with its column family, which several partitions share, so the intact
segments are copied to a new family first.

In a synced batch of the log, the CRC32C syndrome locates a single flipped bit. That recovers terms, votes and
lengths. A payload is never taken from such a correction, because larger damage can look like one bit.

## The last batch

The files cannot tell a torn batch, which nobody has relied on, from a damaged one, which may have been acknowledged.

| option | result |
| --- | --- |
| Drop it as torn (0.1.0) | Loses an acknowledged write if the other replica that has it is down. |
| Sync a marker after each batch | Not built. It puts a second fsync before every acknowledgement. |
| Wait for all other voters | A site's power loss with one server not returning would never heal. |
| Wait for them for 30 s, then continue and report a possible loss | Chosen. It adds nothing to a write. |

A group that continues raises its term to the next multiple of 10^9, above any term in which a forgotten vote may have been cast.

## Every copy damaged

`recover --allow-empty` was the only way out, and discarded a whole partition for one block per replica.

| option | result |
| --- | --- |
| Let a damaged replica seed the new group | Not built. Snapshots and reads would have to carry its gaps. |
| Read a stopped server's files | Not built. It misses the write buffers, and has to decode the partition's state. |
| `baton salvage` reads the running replicas, and a load restores the file | Chosen. It loses the rows' versions. In `RunbookProcessTest`, six damaged replicas yield 1,500 of 1,500 rows. |

A row is taken only where all files are readable, since a damaged block may hold its replacement. The end of a gap is found by seeks. With a doubling step,
one search passed several partition keys and landed in the next gap: 1,863 of 3,444 rows were left. Between hashes, the step now grows by 1/16.

## Damage across a restart

In one simulation, three damaged replicas looked intact after a restart, and a switchover to their cluster was allowed. Only the simulator did that: the real row store syncs a marker file for the segment,
and reads it at each start. The simulated disk now keeps its markers too, and `RowStoreFaultTest` requires that no restart forgets damage.

A crash between the detection and that sync leaves the replica as it was before the detection. It then counts as healthy until a read, a merge or the scrubber meets the frame again.
It cannot spread the damage, because both ends of a copy verify each run's checksum.

## What failed

- Raft asked its host for the entry that reports the possible loss, and the server supplied none. The test was named
  after the report but did not check it, so the partition continued silently. A review found it.
- Rows that were damaged again within 2 s of their repair stalled: the leader still offered the same snapshot,
  and the follower ignored it as finished. One of 300 seeds with `DISK,BIT_FLIP` found it.
- Another of those seeds waited for the repair of a block that nothing read. There is no background scan, so the final
  check now reads every block, as `baton verify` does.

[Mutation checks](mutation-checks.md#wrong-and-damaged-disks) has the seeds that fail without these rules.
