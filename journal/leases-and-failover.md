# Leases, failover, rejoin and disks

**Problem.** After a forced failover the old Active may be alive and cut off. It must stop before the other side starts,
the loss must be exact, and its return must cost only the tail.

## A lease is the freshness of the role record

The starting design had a lease per (cluster, epoch). A newly promoted cluster would then need a role store round trip,
70 to 140 ms, before its first write, in a pause whose whole budget is 280 ms.

The lease here says only "my record was current at time T", and both clusters keep one at all times. It is as safe:

- A failover away from this cluster commits some version V. Promotion comes 5.25 s after the role store and a majority of
  the other cluster's grantors have V.
- A lease from a check of a version below V dates from before that, and has expired by the promotion.
- A lease from a check of V or later means that the server has V, and then the record itself refuses the write. The record
  names the abandoned epoch, so a write that committed earlier is not acknowledged either, whatever came after.

Grants ride on the existing heartbeats, which echo a timestamp of the requester's run. The role store is asked only when
the lease is older than 700 ms, so a healthy pair sends it no lease traffic. A server sends heartbeats only after its
start-up transaction, which makes every grantor's record at least as new as any that it confirmed before.

Grantor lists are per cluster and do not change with the roles, so a switchover retires nothing. The one exception is an
Active whose peer is Offline: it uses its own grantors until a rejoin starts, and the rejoin ends only after they have
confirmed that.

## The lease wait overlaps the outage

**Problem.** With the role store's leader in the silent site, the first write came 10.6 to 11.6 s after the command. In the
10.6 s run, the followers gave the leader up at 3.9 s, had a new one at 4.5 s, the server had a session at 4.8 s, the record
changed at 5.0 s, and only then did the 5.25 s begin.

Seconds from the command's launch to the first write, on `local up` with 70 ms between sites. Both of the site's links were
cut a few tenths of a second before the launch. The load average was 24 to 111 on 32 cores, which mostly slows the command's
JVM. The variants ran one after the other, not alternately.

| variant | the site has the store's leader | it has not |
| --- | --- | --- |
| before | 10.6, 11.6, 10.9 | 7.6 |
| only a follower's sync limit of 1 s | 8.5, 8.7, 8.6, 7.6 | |
| only the overlap | 6.1, 6.4, 5.5 | |
| both (chosen) | 5.5, 5.3, 5.2, 5.3 | 5.0, 5.2, 5.3 |
| both, 10 s after the cut | 1.8, 1.8, 2.3 | |

The first guess was that the sync limit would suffice. It brings the new session forward to 1.9 s, but the command's JVM and
the full lease still come in sequence. It stays, for the cases in which the overlap does not apply. Only followers have it: the
leader's limit includes a follower's fsync, and pings touch no disk. The members logged no election beyond the injected ones.

Not built: moving ZooKeeper's leader to the third site, which adds elections and only makes the case rarer; and a shorter
lease, which would stop writes during the store's election when the Standby's site is lost.

**Why the overlap is safe.** Let V be the failover's record. A lease that matters belongs to a server without V, and has one
of two sources. The controller promotes once each is more than 5.25 s old, or by the old rule, whichever is sooner.

- *Grantors.* A grant dates from before the grantor received the heartbeat that it echoes. A grantor that has V grants no
  more, and reports for how long it has heard no server of the other cluster. Every granting majority has a member in the
  reporting majority. A restart resets the silence, and so does any record other than the step from V-1 to V: leases from a
  retired list, or from the Active's own grantors, ended before V-1 was committed.
- *The role store.* A renewal was a pure check, which leaves no trace. It now also writes the server's record, and every
  version of the record has the age of the last renewal. The writes are compare-and-sets, so the stored one is newer than
  every committed renewal. The controller reads the records after a transaction that follows V and checks the topology. A
  server's start counts as a renewal. Watching a lease document instead would have cost a notification for each server and
  renewal, and would have seen the last change only after the election.

A server of an earlier release sends neither figure, which reads as "just now". The age in a dead server's record does not
grow, so a site that lost the other cluster before it lost the role store still costs the full wait. `failover --abort` has
no time to act on a site that has been silent for a lease.

The simulator now checks at every promotion that no running server of the old Active has a lease and an earlier record. The
patches `ignore-store-renewals` and `ignore-other-grantors` each fail their scenario in `LeaseScenarioTest`.

**A second reading tried to refute this, and could not.** It was done on paper, against the code.

| attempt | why it fails |
| --- | --- |
| A grantor restarts, or is paused with heartbeats queued | Its silence begins at its start, and it echoes only a heartbeat that it has processed, which resets the silence. |
| A grant or a report is in flight | A grant dates from the holder's send time, before the reset. A late report understates the silence. |
| A one-way partition | A grantor that hears the holder is not silent, and one that does not has nothing new to echo. |
| The controller restarts or is paused | Its successor reads again, and the promotion is a compare-and-set on V. |
| A grantor skips V-1, or a list was retired just before | The first resets the silence. The retired list's last grant precedes the commit of V-1, and so every grantor's reset. |
| A delayed update with a large age lands after a renewal | Its expected version is at most the renewal's, so it conflicts. |
| A record is read from a lagging member | The read follows the transaction in its session, and the creation of a new session is itself a transaction. |
| The old Active still reaches the role store | A renewal after V fails its check, and one before V is in the record. |
| A clock stops during a suspension | Ages and silences are then understated. |

The records of servers that have been removed from the old Active are not read. Such a server votes in no group, so Raft
keeps it from acknowledging a write or answering a strong read.

## A shorter lease lost

**Problem.** The target for a failover's first write is 4 s, with the same tolerance for outages. A cut-off Active cannot know whether a
failover has begun, so that needs a lease of about 3.4 s (948b07e).

One run each, on 3 + 3 virtual machines with TLS and 45,000 writes/s. First the Standby's servers and the role store's leader were stopped
for 6 s. Later the Active's servers and their member were stopped, as the command was launched.

| variant | first outage: election begins, servers have a session | longest write in it | failover: role change, promotion | longest write in it |
| --- | --- | --- | --- | --- |
| lease of 3.4 s | 2.0 s, 3.5 s | 1,421 ms, as the lease ended | 3.4 s, 3.8 s | 5.6 s |
| lease of 5 s, quick close (chosen) | 1.0 s, 2.4 s | 465 ms, at its start | 5.1 s, 5.4 s | 9.8 s |

The lease was sized for a new session after 1.9 s, a figure measured without TLS. Closing a TLS socket waits for one more read timeout, so a
follower needed 2 s to give up its leader. It now shortens that timeout first. A lease of 3.4 s would then have a few tenths of a second to spare,
by calculation, and would still stop a fully isolated Active 1.6 s sooner. The lease stays at 5 s, and the target is missed.

One more change was kept: a server whose member has not responded for 1 s dials the others, and takes the first that connects. It waited 3 s.

Open: the command took 3.4 and 5.1 s to change the role record, for a reason that was not examined. After the promotion, the clients' backlog
of 240,000 writes took another 4 s.

## Removing a grantor

**Problem.** A removed server counted as having every record. With two of three grantors cut off together with the Active,
`node remove` of one retired their list while both went on granting. `GrantorRemovalScenarioTest` showed a promotion with
4.6 to 4.8 s left on the old Active's lease, in each of three seeds.

| option | result |
| --- | --- |
| Never count a removed server | Safe, but a list with two dead servers would block every later failover to their cluster. |
| Wait one lease after the removal | Unsafe: the cut-off servers renew for as long as the cut lasts. |
| Refuse while any list names the server, unless `--powered-off` (chosen) | One dead grantor is removed as before, because the other two retire its list. |

Nothing can tell two dead grantors from two that are cut off, so that case needs the operator's word. The change of a list
now also checks the topology's version, so that a controller with an old topology cannot list a removed server.

## The export lives in the Active

Options: files on the old cluster (lost with it), files on the command's machine (not durable, and the command must stay
alive), the role store (1 MB per node), or rows of a hidden table in the Active. The table was chosen: it is replicated,
resumable through the producer protocol, and read by ordinary paging.

The seal is an ordinary `Fence(e)`. It already means "nothing more in this epoch", and needs no new guard.

## The rewind is not one entry

The starting design staged rows and committed them in one entry. An Offline cluster answers no reads, so the rows can be
replaced in place, in batches, and only the last entry (position, cursors, roles) has to be atomic. A new leader repeats
the batches. The state at the cut comes from the Active, which keeps a copy at each activation that follows no drain; the
old cluster cannot derive it, because it has applied past the cut.

Both senders must know that equal positions can now hold different records. Progress reports carry the epoch of the last
role record, and confirm only the shared prefix. Without that, the old cluster would take the new Active's progress as a
confirmation, and truncate the very tail that it has to export.

## Snapshots are atomic, not fuzzy

Rows merge by highest version, so a Standby could follow the stream at once and copy old rows in the background. That
needs no log retention, but leaves nothing to fail over to during the copy. Staging keeps the old, consistent rows. It
converges because a server copies two partitions at a time, each of which needs only minutes of log.

## A lost disk is a new Raft member

Member ids are per replica and random, except those of a group's founders. A server founds at most once per generation.
A disk that fails the start-up check is renamed, not erased: if every replica were judged wrongly, erasing would destroy
the last copy. A start count turned out to add nothing to the sync count, since a start that wrote nothing leaves an
identical disk. `rejoin --discard` starts a new generation, which is also the way out when a majority of a partition's
disks is gone.

## Real disk errors

`DiskProcessTest` makes the kernel refuse writes with `prlimit --fsize`, which needs no privileges. A full file system needs a
mount, so it was tried once by hand. Two servers each had a 2 GiB ext4 image, sparse, on a tmpfs. The third was down, so every
acknowledgement depended on both. Four HTTP writers sent rows of 40 KB, and an export was compared with their
acknowledgements after each step.

| fault on both | result | acknowledged so far | missing |
| --- | --- | --- | --- |
| 300 MiB free, below the reserve | No write was acknowledged and no server exited. Writes resumed when the space was freed. | 1,079 | 0 |
| 2 MiB free, `diskReserveBytes: 1` | One server halted in a flush of the row store, with ENOSPC. A start on the full disk failed with that error, and succeeded once space was freed. | 5,721 | 0 |
| the tmpfs under the image is full, so the device fails writes | One server halted in a `pwrite`, with ENOSPC. Both were killed, and started after an unmount and `e2fsck`, without setting their disks aside. | 8,211 | 0 |

`verify` then found no difference. The device's error surfaced in a write, so an error from `fsync` itself remains tested only
by injection.

## Automatic failover

It looks at the role store as well as at heartbeats, so a cut link alone never triggers it. Its loss bound includes a full
lease, because a cut-off Active goes on acknowledging for that long.

## The replay

For each key, only the mutation that won on the old Active is replayed: the highest version, then the last position. Taking
the last position alone would be wrong, because a late bulk row can follow a newer client write in the tail, and never took
effect. `isLost` does a strong read first, and counts a failover whose report is not stored yet; the client's own role
record could otherwise answer "not lost" for a lost write.

A lost row that had passed its time to live stayed `missing` after every replay, because the Active forgets it. It is now
`expired`, by the Active's stream time: the command's own clock could be ahead, and skip a live row. Skipping every expired
row would be wrong too. With a time to live from a non-key column, it must still replace an older row that has not expired.

## Bugs found

On real processes:

- A failover was refused with "no server reaches the role store" when the silent site held ZooKeeper's leader, although the
  election had ended by the time of the refusal. Blockers are now retryable.
- `status` came from whichever server connected first. An Offline one called a working pair "not writable", and a cut-off
  Active without a lease called it "writable".
- A server with an old role record answered NOT_FOUND, which is not retried, for a newer loss report.
- The local `client.yaml` was behind east's links, so it could not fail over to west during a cut.
- `rejoin --discard` on a Standby with lost disks said "nothing to do" and exited 0.
