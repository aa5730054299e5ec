# Raft: our own, as a state machine without I/O

## Problem

A server holds about 64 Raft groups. They must share one write-ahead log and one connection per peer, meet a
20 ms p99, keep an old disk from voting, and run in a deterministic simulation.

## Options

Measured with throwaway programs before the design: three processes, 64 groups, fsync on, a no-op state machine,
one shared 32-vCPU machine. The libraries were tuned only briefly. The reference is a floor, without elections,
heartbeats or recovery. CPU is summed over the processes.

| option | 45,000/s: CPU µs per write | p99 ms | 300,000/s: CPU µs | p99 ms | threads per process |
| --- | --- | --- | --- | --- | --- |
| Ratis 3.3.1, gRPC | 192-219 | 54-140 | 31 | 110 | 540-600 |
| Ratis 3.3.1, Netty | 123-137 | 140 | | | 416 |
| SOFAJRaft 1.4.1 | 211-231 | 40-93 | 31-32 | 110-230 | 735-825 |
| SOFAJRaft on a shared log | 156-193 | 31-120 | 28-29 | 45-69 | 725-820 |
| reference: one log, one connection per peer | 22-39 | 3-48 | 5-8 | 11-43 | 27-34 |

No library guards against an old disk, and only MicroRaft runs on a simulated clock and network. So we wrote our own.

## Design choices

- **All output happens in `flush`.** Calls change memory; a flush submits one write and one append per follower,
  advances the commit index and completes reads. Batching follows from load, with no timer. Only compaction,
  snapshots, rejections and pre-vote responses bypass it.
- **One sequence number does two jobs.** Each append has one, and responses repeat it. It identifies the stale
  rejections of a pipeline, and it confirms a ReadIndex batch, so there is no separate heartbeat or read message.
  A rejection of an earlier term carries sequence 0, because its sender may lead again by then.
- **A follower answers without its disk.** It acknowledges min(verified index, durable index), at once if the
  append requires a response. A slow fsync on a follower thus delays neither reads nor check-quorum.
- **A follower never accepts by index alone.** An append below its base is rejected with the base as the hint. The
  base may come from a snapshot, which the host transfers outside Raft's terms, and a deposed leader with a
  conflicting log must not count it.
- **A rejection below the match index resets it to 0.** A lower match index is always safe, so a reordered
  rejection and a log that went back take the same path. This keeps the leader alive; it does not make a lost
  disk safe. That needs a new member id.
- **Memberships are repeated in the persistent state**, atomically with their entries, so recovery reads no entry.
  Entry 1 of a log is a MEMBERSHIP entry in place of the NO_OP, which gives later members the initial membership.
- **A voter whose removal is uncommitted still campaigns.** With voters {1, 2}, a leader that has the only copy of
  its own removal is the only node that can win.
- **A gap between ticks suspends timeouts for 200 ms**, once. Skipping just one tick would not be enough, because a
  scheduler may run the missed ticks back to back.
- **Simultaneous pre-candidates do not both proceed.** The higher id withdraws, once per term.

## Measurements

Simulated time from the crash of the leader of three voters to the next commit; 5,000 seeds, latency up to 2 ms,
fsync up to 10 ms, default timeouts:

| variant | p50 ms | p99 ms | max ms | runs over 1 s |
| --- | --- | --- | --- | --- |
| without the withdrawal | 624 | 925 | 2,277 | 47 |
| with it | 623 | 873 | 1,617 | 3 |

Three nodes on one thread, with no codec, network or disk and one entry per flush: 4 messages and 0.58-0.63 µs per
commit for all three together, in the last three of five runs of a million commits (1.4 and 1.0 µs in the first two).
That is small beside the reference's 22-39 µs per write, so we did not optimize further.

## What the tests found

The first 300 seeds of `RandomizedRaftTest` passed. Of 20,000 seeds, 10 failed, all in the liveness phase:

- **A snapshot made a follower forget its leader** (4 timeouts of convergence; we traced seeds 5262 and 9464 to an
  unexpected election). Until the next heartbeat it granted pre-votes, and a member with an uncommitted removal deposed a
  healthy leader. The follower now keeps its leader: `followerStillRefusesVotesAfterASnapshot`.
- **A commit can depend on a snapshot** (6 timeouts without a leader that can propose; we inspected seeds 6108 and
  7991). The test's host sent snapshots only once a leader was established, but the quorum included the member that
  needed one. The test's host now sends them from the end of the faults, with the same timeouts and assertions.
  A real host has the same duty, which `getMembersNeedingSnapshot` states.

After both changes seeds 0 to 79,999 pass. No seed violated a safety property. CI runs 300, and
`-Draft.seedCount` runs more.

To test the tests, we planted 19 bugs, one at a time:

| planted bug | failing seeds of 300 | failing scenarios |
| --- | --- | --- |
| the leader counts its unsynced entries | 294 | 3 |
| an entry of an earlier term commits by count | 285 | 1 |
| an acknowledgement precedes the fsync | 283 | 2 |
| a vote precedes the fsync | 280 | 4 |
| a read completes before a commit in the term | 230 | 1 |
| an earlier response confirms a read | 219 | 6 |
| the initial membership is in no entry | 130 | 1 |
| a vote ignores the candidate's log | 94 | 1 |
| a follower commits an unverified suffix | 90 | 1 |
| an overwritten membership stays in effect | 63 | 1 |
| two membership changes are pending | 45 | 1 |
| the fsync of overwritten entries counts for their replacements | 27 | 1 |
| a voter with an uncommitted removal never campaigns | 6 | 1 |
| a rejection repeats the sequence of an earlier term | 1 | 1 |
| a membership change precedes a commit in the term | 0 | 1 |
| an append below the base is accepted | 0 | 1 |
| a snapshot makes a follower forget its leader | 0 | 1 |
| no pre-candidate withdraws | 0 | 1 |
| a late snapshot drops acknowledged entries | 0 | 0, then 1 |

The last one survived at first: its scenario looked only at the log after a restart, and the store had kept the
entries that memory had lost. The five zeros show that random faults do not replace scripted races.
