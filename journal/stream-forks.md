# The Standby as a witness of the stream

## The problem

With east-3 down and the role store without a quorum, east-2's directory was copied, and later restored while east-1 was
down. East-2 and east-3 formed a majority without 738 acknowledged writes that west had. East then used the same positions
again. West skipped them as duplicates and confirmed them by position, so `status` showed no lag, and after a failover
`isLost` was false for 20 more lost writes.

The start-up check of a disk cannot close this gap: its witnesses are the role store, which had no quorum, and the memory of
running servers.

## The rules

1. Nothing is confirmed by position alone. A progress report has the running checksum, and the sender compares it with that
   of its push.
2. An Active that learns of a committed position beyond its log commits a `Suspension`, fetches what the Standby has, and
   continues in a new epoch with a loss report. The report is needed even if the Standby had everything, because nobody can
   know that it had.
3. A partition with different records at one position stops in both clusters until an operator chooses.
4. The target of an inbound link is the witness of its source in the same way.

## Options

| Question | Option | Result |
|---|---|---|
| When does a leader wait for the Standby? | After every election | Adds a round trip between the sites to each leader change, and a timeout while the Standby is down. |
| | Without a timeout after a restart | No fork, but a restart of the Active needs the Standby, so two ordinary faults stop writes. |
| | Up to 2 s, only if the replica has had no report and no new record since its start | Chosen. Followers get reports too, so a leader change and a switchover never wait. The price is that an Active which is restored while the Standby is unreachable serves old rows until the Standby returns. |
| Where did the streams part? | Search both logs | One of them may be truncated by then. |
| | `BranchHistory`: the last 128 role records and records after a gap of 2 s | Chosen. The wait above guarantees the gap. It takes 4 KB per partition at most. |
| Where is a suspension stored? | In the stream | It would itself fork the stream that is about to be fetched. |
| | As a local Raft command | Chosen. It survives restarts and leader changes. |
| How is a fork resolved? | A separate protocol | Rejected: the cluster that gives way is in the state of an old Active, so it seals, exports and rejoins with the same code. |
| Which receipts has a resolution lost? | Tell the branches apart by version | Rejected: an inbound row can raise the clock of the lost branch above that of the kept one, and `isLost` would be false for a lost write. |
| | Every receipt above the shared position | Chosen, less [the kept writes](#the-writes-that-a-resolution-keeps). The export lists only lost rows. |

## The writes that a resolution keeps

`isLost` was true for every write of the kept side, so an application that writes lost rows again could overwrite newer ones. The report now has a
range of kept receipts per partition.

No rule on receipts can be exact. After an undetected restore, both sides use the same epoch and positions. If an inbound row or a load has put the
partition's clock ahead of the time, both also count their versions up from that clock, so a lost and a kept write can have equal receipts. Only a new
epoch at every unconfirmed restart would separate them, and that restart would then need the role store. The range therefore begins above every version
that an earlier stream can have reached: the later of the branch's time and the last load's version, plus 5 s for an inbound row and 5 s for one wrong clock.

Only the last branch counts. A range from the fork on would hide the writes that a second restore has lost, which neither cluster has.
After `recover` or a damaged last batch, the kept side has its own epoch, and the range needs no margin. A failover that resolves a fork had no such range, so it reported every write since the backup. Its kept side is the earlier one, and the lost side's
history has the time of its first branch. The range ends 5 s before that time, and at most 1 s after the kept stream's last record, because a second restore
can share versions that are ahead of the time. The kept side's own history was not enough: it has the start of each branch, but not its end.
What stays ambiguous is `MAY_BE_LOST`.

Longer messages shifted two seeds of `ForkScenarioTest` onto older faults. A Standby kept the error of its last mismatch after its promotion, which blocked
every switchover. A Standby whose stream had stopped released its log after 30 s, before the fork was recorded, and then exported nothing. It now
keeps its last records while none arrive. Rows that have left its log come from `StoredTailScan`, which selects them by their stored position, as an incremental snapshot does.

Two stalls showed next. A fork that was recorded just after `recover fork` kept its partition suspended, so the export could not be written, and a second resolution waited for that
export. A report that is not final now covers the fork, and its export lowers the cut. And a rejoin was offered a snapshot from before a loss for ever. A role record now makes a received snapshot obsolete.

The audit had read that an unreachable Standby's rows are never exported after such a repair. `StandbyTailScenarioTest` could not reproduce that, also
beyond the log's budget: the returning Standby reveals a fork, and its resolution exports every row. Only the repair's own report has no export.

## What failed

- The first version repaired the stream and forgot the Raft log below it. When east-1 returned with the lost entries, the
  restored majority had used its terms again, the logs matched by index and term, and east-1 halted on a record that could
  not follow its head. A leader that commits a suspension now begins a new era of terms, in which the returning member finds
  itself diverged and is rebuilt. After a fork the reused term can be longer than the member's log, which then matches by index
  and term even so; a record of an earlier era whose checksum does not follow marks it as diverged too. Before the
  Standby has revealed the fork there is no new era, and the returning server still halts.
- A former Standby sealed its branch with a fence in its own name, which the check "an epoch names one cluster" refused.
- A link compared the target's cursor with the source's current position, so its error cleared once new writes had passed
  the cursor, and those writes were skipped. It now compares with the position at the leader's election, and stores the stall.
  That still skipped rows if the leader changed first (3 of 3 seeds). Each batch now carries the id of its position's branch in the unused `contentHash`,
  and the target's cursor keeps it. The running checksum would need the log and a record boundary, and the stream's time goes back in a time repair.
- A fork that appeared after a resolution needed a second one, which replaced the first in the role record. The partitions
  of the first then forked again, without end (2 of 200 seeds). A tail with a final report is now replaced by a snapshot.
- The simulator's first backup was taken at the moment that the role store was cut off. A transaction in flight then
  committed late and revealed the disk, so the stream's witness was never needed.
