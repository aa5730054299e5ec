# A majority of intact disks resumes by itself

## The problem

[A restored disk](restored-disk-forks.md) had lost writes, and the fix made every crash a reason to doubt: a crashed replica waited for all voters, and
[a crashed Active](restored-majority.md) for its Standby. A power loss after which one server stays down is the normal case among 40 servers, and it then needed
`recover --accept-data-loss`. At the Standby it stopped replication in silence, and a later failover lost 3,689 writes instead of one.

The wrong guess was that "a copy is exactly the disk that a crash would have left". That is true of the bytes, but not of the files.

## Telling a copy from a crash

| option | result |
| --- | --- |
| The role store's record of the disk | Already there. It convicts a copy that is over a second old, but not one from an outage of the role store. |
| The inode of the directory or of a marker file | Rejected on paper. `rsync --delete` replaces only changed files, and ext4 reuses inodes at once. |
| Inode and birth time of the active segment, stored in its own checkpoint | Chosen. Every copy of files has another. It costs two `stat` calls per segment, and no new frame format. |
| `ctime == mtime` of the segment, against a copy in place | Rejected on paper. `fdatasync` does not persist either, so a power loss soon after a rotation would look like a copy. |
| The change time of `lock`, which is never written | Chosen for that. `chown -R` after a crash costs a needless wait. `rsync --inplace` skips the file, and counts as a block-level image. |
| A mark in the log while the server has a lease and no current record | Chosen, for images from an outage of the role store. It starts after 6 s, beyond one lease, so a site that loses its network before its power has none. A grantor that remembers the run overrides it. |

The log of an earlier release has no identity, and counts as a copy. Its clean stop is still proof, so an upgrade survives a server that stays down. An upgrade from a crash waits as it did before.

## Telling a torn batch from a damaged one

| option | result |
| --- | --- |
| A stamp in each sector | Not built. Entries are read by their offsets, so every read would have to remove the stamps. |
| An unsynced mark after each batch | Not built. It is a second write per batch, and a power loss drops it. |
| Checksums of a recycled file's old blocks | Not built. It reads every segment once more. |
| Look for a sector that was not written: a short file, zeros, an earlier frame's header, or data in the padding | Chosen. Anything else is damage, and so is a batch whose sequence a witness has seen. |

A recycled file can hide a missing sector in the middle of a batch. That counts as damage, which costs a wait and no write.

## What an intact replica does

Trusting it at once would let an image and a lagging replica elect a leader while the only other copy is starting. So it asks the other voters as before, but gives up after one
election timeout. It then skips 100 terms, so that a forgotten vote cannot give one term two leaders. A new era would do that too, but a returning replica with any uncommitted
entry counts as diverged there, and every power loss would end in a full copy.

## The wait for the Standby

It was nine flags in `RestartCheck` and `RemoteLeader`, and every replica counted crashes from the messages that it saw. Now only a suspect replica decides, once, when Raft has the
reports of the best log's voters. That removed the counting, the revocation of a wait, `VoterReports`, and the rule for a crash without a local witness. `RestartState` has five phases
and a table of transitions, and `RestartStateTest` compares it with a model over 500 seeds.

At first it was no shorter, because a second class derived a leader's waits from the phases, and `RemoteLeader` kept the time of the suspicion. Moving that time alone saved 4 of 1,080 lines, since each event then
passed through both classes. As one class, it and the four have 1,032 lines, against 1,053 with `VoterReports` before. About a third of those are `StreamWitness`'s handling of forks.

The first version decided as soon as no voter was awaited. A copy whose partner had moved then counted the moved replica as lost, and began a needless wait. It now needs a quorum's reports first.

## The missing disk returns with more

After a power loss, a leader's log normally ends with uncommitted entries, so a longer log proves nothing. Raft's state therefore carries the commit index, at most every 100 ms and only in a
write that happens anyway. A replica that would have to overwrite an entry below it reports the range, exports its rows through the code of `recover`, and is rebuilt.
The positions have been used again, so the lost receipts are `MAY_BE_LOST`, and later ones are exempt by their versions.

| option | result |
| --- | --- |
| A new epoch at every resumption, and a report that is inserted for it later | Exact, but not built: links, loads and the Standby assume that reports arrive in order. |
| A timer that stores all commit indexes | Not built. It adds fsyncs to an idle server. |

Raft's comparison needs the leader's log, so a replica that took a snapshot, or had been rebuilt, dropped its entries unseen. It now asks the leader for the branches of its stream first (`BranchCheck`).
A restart always begins a branch. If one follows the same checksum as a committed record of the replica, and is another record, the replica is overruled from there.

| option | result |
| --- | --- |
| Keep the last index of each term in the snapshot | Not built. It is exact too, but a new format for what the branches already have. |
| Compare before every snapshot | Not built. It adds a round trip and a scan of the log to each copy. |
| Compare only if the leader's term is 100 ahead | Chosen. Only a group that has given up on a silent voter skips that many. |

It finds nothing after 128 later branches, if the leader does not answer for 10 s, or if another loss report has followed, which it takes for the cause.

## Power loss on separate machines

A killed process keeps the page cache. The question was whether the file identity survives a real power loss under load, and whether writes resume within 10 s.

3 + 3 servers on shared virtual machines of 3 and 2 cores, three role store members and a client on their own, ext4, TLS, 16 partitions, 70 ms between the clusters. The client wrote 10,000 rows/s
of 200 bytes, with up to 50,000 pending, and read all of them at the end. The Active's site lost its power with its role store member. One server stayed down and silent, and the others started 6 s later.
The time is from the second server's start until the last partition had acknowledged a write.

| build | with the Standby | with the Standby's site down | acknowledged | lost | failed | reports |
| --- | --- | --- | --- | --- | --- | --- |
| first | 10.4, 8.0, 10.1 s | 15.2 s | 2,352,059 | 0 | 0 | 0 |
| with the three changes below | 7.2, 13.9, 12.2 s | 9.1, 9.9, 10.05 s | 2,201,691 | 0 | 0 | 0 |

Three of the last six runs met the target, one missed it by 0.05 s, and two by 2 to 4 s. After a power loss of the Standby, two of its servers had caught up when the status was read, 30 s after their start.
No log counted as a copy. None had a torn batch either, because these disks keep direct writes, so only `CrashEvidenceTest` covers that.

| phase, estimated from the logs | usual | the run of 13.9 s |
| --- | --- | --- |
| until the process listens | 3.5 to 4.5 s | 6.8 s |
| role store and witnesses | 1.3 to 2 s | 2.6 s |
| the wait for the silent voter, and elections | 1 to 2 s | 2.0 s |
| replay of the log and of 50,000 pending writes, in a cold JVM | 1 to 2 s | 2.6 s |

The two slow runs needed the same machine, which took 6.5 and 6.8 s to listen; [the cause was the heap's pre-touching](jvm-options.md#the-start-no-longer-waits-for-the-heap). The three changes were measured only together, and that noise exceeds their gain with the Standby.
The warm-up now waits 10 s after a restart. A start without any witness waits 1 s after its own handshake, instead of 3 s. The wait for the silent voter went from 1.8 s to 0.9 s.
What stands in the way is the start of the JVM and the cold replay, which are over half of the time.

**The question again.** The row store is new since those runs, and the start is shorter. Do writes now resume within 10 s? `benchmarks/PowerLossClient.java` is the client.

Three servers of 3 cores, a Standby 70 ms away, TLS, 16 partitions and 10,000 writes/s. Every 42 s the Active and its site's role store member lost power; two servers and the member started 4 s later.
In the last three cycles the Standby's site was down too.

| | seconds from the second server's start until every partition took writes |
| --- | --- |
| with the Standby | 9.0, 8.7, 11.3 |
| without it | 12.4, 12.8, 11.5 |

All 2,125,416 acknowledged writes were read back, and there was no report. **The 10 s are missed in four of six cycles.** The two servers took 4.6 to 5.6 s to listen in the two fast cycles,
and 5.6 to 7.9 s in the others. In three of those, the first elections followed 2.4 to 3.9 s later, and the last partition took writes about 2 s after them. No run had a class data archive, which a server writes only after 10 minutes,
and the machines were of an older type, without AVX-512. Nothing is logged before the port opens, so those seconds are not broken down.

**With the class archive.** The question was whether a server that has run for long enough to have its archive meets the target. The same layout ran on `c9f512f`, on shared AMD EPYC hosts, with
`-Dbatondb.classArchiveDelaySeconds=30`. Each cycle left another server down and silent, and the others started about 4 s after the loss. The machines do not reboot, so the release's files stay cached.

| seconds from the second server's start | with the Standby | without its site |
| --- | --- | --- |
| **every partition takes writes** | **6.9, 7.9, 7.8** | **9.8, 9.7, 9.6** |
| half of the partitions do | 6.1, 7.0, 7.1 | 9.7, 9.6, 9.4 |
| both servers listen | 3.2, 3.6, 3.2 | 3.6, 3.1, 2.9 |
| both have the role record (one cycle) | 4.3 | 4.3, after the role store's election |
| first elections (one cycle) | 6.0 to 6.2 | 6.5 to 6.8 |

All 3,256,829 acknowledged writes were read back, none failed, and there was no report. **The 10 s are met in six of six cycles, but without the Standby by only 0.2 s.** The archive's own gain is not
measured, because the hosts and the commit differ from those above. A server in its first 10 minutes has no archive, and should be expected to miss the target without the Standby.

The JVM's start takes a third. The 2 s before the elections are the waits for the silent voter and witnesses. With the Standby, the last 1 to 2 s are the cold replay and the client's backlog. Without it, all
partitions resume together 3 s after the elections. By the code, that is the 2 s timeout for the Standby's report, and then a new epoch.

**Next.** That wait and the new epoch are the largest part that is not the JVM's. The epoch could be requested during the elections.

## Automatic failover

It waited until every server of the Active was silent, so one returning server kept a cluster without a quorum Active for ever.

| option | result |
| --- | --- |
| A server that leads nothing stops renewing its lease | Not built. It covers only a cluster in which every partition is down. |
| One bound per server: a responding one says when it last applied a record, and a silent one is bounded by its own lease | Chosen. The silent Active is a special case, so `LossBound` has one rule. |

The proof that the Standby had caught up was in its leader's memory, so a restarted server lost it when it took its partitions back. Any voter's proof counts now.
A restart of all three during the outage still loses it, and `status` says so.

## Not done

A server that crashes during an outage of the role store cannot start until that returns. [One that stops cleanly can](restart-without-role-store.md).
