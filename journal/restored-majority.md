# An Active on restored disks served old rows while the Standby was unreachable

**Found by** a reviewer (a model) of the journal and of the checkers' exemptions. The manual had it as a limit.

**How it showed.** All disks of the Active were restored from copies that no record in the role store contradicted. After 2 s without the Standby,
it answered stale strong reads and issued the lost writes' receipts again. The simulator hid that, by blocking all clients until the loss was reported.

**The cause.** [The wait for the Standby](stream-forks.md#options) had a timeout. [The wait for all voters](restored-disk-forks.md) cannot help if all of them are old.

**The fix.** A server that has crashed, and that no running server of its cluster remembers, waits for the Standby without a timeout. The log records that,
so a further restart does not end the wait. `status` shows `STREAM_ROLLBACK`. `recover fork --accept-data-loss` continues in a new epoch, so no receipt
repeats, the report is exact, and the Standby exports its rows when it returns.

- `offline` does not end the wait, because it asks for no consent to a loss.
- A waiting server accepts no leadership. Otherwise one server's return could stop a partition that was serving.

**What it costs.** After a power loss of the whole Active, writes need the Standby or an operator. A clean restart, and a crash that a server outlives, need neither.

## What remains

It takes two faulty disks of a partition's three, of which one is an old copy that no witness contradicts.

| case | why it stays |
| --- | --- |
| The lost writes had not reached the Standby. Nothing reports them, and their positions are used again. | Every disk and record is then byte for byte what a power loss at the time of the copy leaves. No rule can report the one and not the other. |
| The other cluster is Offline at the restart, or the role store is from the same backup. The streams fork, and the [report covers surviving writes](stream-forks.md#the-writes-that-a-resolution-keeps). | An Active beside an Offline cluster is meant to restart without it. |

**A new epoch after every crash of the whole Active was tried, and not kept.** The leader committed a possible loss once the Standby had answered, so the usual
report began a new epoch, with its cut at the end of the log. The first case then passed. But each plain power loss raised `POSSIBLE_LOSS` and called every loss listener,
and 6 of the 13 scenarios of restarts and disks that were run failed on that report. A tester had filed the same false report [as a bug](standby-torn-batch-reports-loss.md).
The second case did not change, since its servers see a clean stop.

A new epoch without a report would keep the receipts apart, but `isLost` would stay false for the lost writes. Neither is possible during a role change, which owns the next epoch.

Not tried: the lost write's receipt is the only trace. A server could compare its version with the time of the stream's gap at that position. That needs a new request,
since clients judge receipts from the reports alone.

**Tests.** `RestoredMajorityScenarioTest`, which has both remaining cases as expected failures. The `ROLLBACK` seeds no longer block their clients.
`ForkScenarioTest` now adds a stop marker to its copies, since it would otherwise get no fork.

## What the unblocked seeds found

The block had also kept the simulated operator from running any command. Without it, 12 of 150 `ROLLBACK` seeds failed.

- A failover before the repair reported `exportComplete` with no rows, although the restore had erased acknowledged ones. An old Active that has
  had to fetch its own records now reports an incomplete export.
- The first version ended the wait by comparing the stream's time with the clock, and two seeds had stale reads. It now needs a new record.
- Three further bugs failed 12 of 1,200 seeds: [a Standby that goes Offline first](standby-offline-skips-wait.md),
  [a new member](new-member-skips-standby-wait.md), and [the seal](seal-takes-erased-position.md).
- `rejoin --discard` [removes the only witness](discard-ends-standby-wait.md). One of the simulated operators still omits it, and `offline`, until the report exists.
