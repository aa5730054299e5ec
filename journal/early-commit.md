# A role store commit in one round trip

**Problem.** With ZooKeeper's leader in the third site, the promotion took four trips between sites: request, proposal,
acknowledgement and commit. That was 140 ms of a switchover's floor of 210.

| option | result |
| --- | --- |
| Move the leader to the target's site before the fence | Not built. It takes two elections per switchover, and each ends every session: with TLS, servers had a new one 1.5 s after an election began. |
| The old Active votes for the promotion together with the fence | Rejected on paper. It could not roll back with the Standby unreachable, except by waiting for a lease. |
| Append `Activate` and the held writes during the commit | Unsafe, because a rollback takes the same epoch. `role_model.py` shows a fork in six steps (`held_writes_wait_for_promotion`). |
| The follower commits by itself | Chosen. It needs no election, and shortens every transaction, wherever the leader is. |

Of three members, the leader and one follower are a quorum. `EarlyCommitLeader` announces each proposal after its own fsync, and
`EarlyCommitFollower` commits it once it has that announcement and has logged it too. Every later leader has such a proposal, as it
would if the acknowledgement had arrived. Five members and an external ZooKeeper commit as before.

Both classes are in ZooKeeper's package, because the follower's constructor and the packet methods are package-private. An upgrade
of ZooKeeper must check that an acknowledgement still follows the fsync, and that `waitForEpochAck` still precedes a synchronization.

**The first design was unsafe.** A leader resets the log of a follower that reconnects to its own committed prefix. If the
acknowledgement was lost with the connection, that removes a transaction which the follower has applied, and the leader's death then
loses it. The leader now synchronizes a follower only after it has applied all that it has proposed. `commit_model.py` finds the
loss without that rule. So does `MemberFaultTest#earlyCommitSurvives*` on real members, which an audit (by a model) had asked for: it drops the
acknowledgement, reconnects the follower, blocks both followers' logs, and stops the leader. At first the rule covered only what the leader had announced.
By reading, ZooKeeper also counts an acknowledgement from an earlier connection, which the same reset makes untrue.

**Result.** On 3 + 3 servers with 45,000 writes/s, TLS and 70 ms between sites, writes were refused for 168 to 258 ms in ten
switchovers with this change alone. Before, it was 232 to 369 ms in nine, on other and more disturbed machines. Each is one run.
The commit took 78 to 102 ms.

With 1,024 watermarks, a promotion has about 35 KB, which exceeds TCP's initial window on two idle connections between sites. A
role change above 12 KiB is therefore compressed. That is calculated, not measured.
