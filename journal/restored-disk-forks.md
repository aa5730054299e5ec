# One restored disk lost acknowledged writes

**Found by** an independent tester (a model) of suspected bugs, on real processes.

## How it showed

With east-3 stopped and the role store without a quorum, east-2's directory was copied. East acknowledged 50 writes and crashed.
East-2 returned on the copy, with east-3. All 50 strong reads were stale, and new writes got the lost ones' receipts. If the Standby
lacked the writes, nothing ever reported the loss. When east-1 returned, its intact log was overwritten, or its server halted at each start.

## The cause

The start-up check trusted a disk unless a witness contradicted it. But a copy is exactly the disk that a crash at the time of the copy
would have left, and every witness outside the write's quorum lags behind the acknowledgement.

## The fix

A replica must now prove that its log is complete. After a crash it is uncertain, as after a torn batch: it neither follows nor votes until
each other voter has reported its log, and then votes as if it had the best one. No timeout ends the wait; `recover --accept-data-loss` does,
with a loss report and a new epoch. A voter need not report in these cases:

| evidence | why it suffices |
| --- | --- |
| The run has stopped cleanly (`StopMarker`). | It processed no Raft message after the marker, and a later run would be in the role store. |
| The server's own record excludes the voter (`VoterExclusion`). | Everything that they did together was synced before the record, and the server ignores the voter until the role store has a record without the entry. |
| The voter's record excludes this replica, with a sequence that the disk has reached. | That is the voter's last observation, and it outlives the voter. |
| The voter's server has never started. | It has acknowledged nothing. |
| The voter's server answers that it lacks the log (`LogMissing`). | This is no proof. See "What remains". |

## What failed, and wrong guesses

| option | result |
| --- | --- |
| Store the witnesses' observations | Not enough. In the tester's second variant the Standby never restarted, and still had not seen the writes. |
| Mark the disk while the role store is unreachable | Rejected on paper. A copy from just before the outage lacks the mark, and a lease allows 5 s of writes without any witness. |
| Wait for all voters after every crash | A dead server and one later crash would need an operator. |
| Exclude servers instead of members | A server that returns on an empty disk would revoke the exclusion of the member that it has lost. |
| Also wait for a voter whose disk is known to be gone | Built first. One erased or recognized old disk and one crash then needed `recover`, although an intact replica had every write. Random seeds 5, 10, 11, 12, 25 and 26, among others, never healed. |

## What it costs

- A replica crashes, and another voter of its partition goes down within about 2 s of that, or while neither can reach the role store. The partition
  then needs both back, or `recover`. **A site's power loss, after which one server does not return, is such a case**, and used to heal by itself.
- A voter that was silent for over a second counts again only once its peers have reached the role store. A restarted one needs the role store anyway.
- A server's record grows by up to 80 bytes per partition of a dead peer. A start reads the records of the whole cluster.
- Raft's state has a version 3, and the log has one more group. A write costs nothing more.

## What remains

Two faulty disks of a partition's three, if neither fault or only one can be seen: see [restored-majority](restored-majority.md).

## Tests

`RestartScenarioTest`, and `RestoredDiskProcessTest`. The simulator used to erase a restored copy that had no witness. It now lets the copy run under all checks.
