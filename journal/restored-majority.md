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

## A new epoch without a report

The Active still restarts alone beside an Offline cluster, and from disks with a stop marker. If those were old copies, it reused their epoch. A failover then called
lost writes `NOT_LOST` if the clocks were behind too, and `recover fork` reported surviving ones. Now a leader waits for a new epoch (`RestartEpoch`) if no server of its cluster has
outlived the restart, and the other cluster has not reported. That raises no alarm. The receipts of the two branches differ by their epochs, which depend on no clock.

**What it costs.** Such a restart needs one more commit in the role store, and changes the epoch. So does a clean start of a pair whose Standby is over 2 s late.

**Wrong guess.** That a role change owns the next epoch. Only a failover does; a loss report could already begin one during the others.

## What remains

Two of a partition's three disks are faulty, one is an old copy that no witness contradicts, and the lost writes had not reached the Standby. Nothing reports them, and their
positions are used again if the Standby confirms the restart. Every disk and record is then byte for byte what a power loss at the time of the copy leaves. No rule can report the one and not the other.

**A report after every crash of the whole Active was tried, and not kept.** The leader committed a possible loss once the Standby had answered, with its cut at the
end of the log. The case then passed. But each plain power loss raised `POSSIBLE_LOSS` and called every loss listener,
and 6 of the 13 scenarios of restarts and disks that were run failed on that report. A tester had filed the same false report [as a bug](standby-torn-batch-reports-loss.md).

If the role store is from the same backup of a stopped cluster, a start without the Standby looks like any clean one, and serves old rows until the streams meet.
Waiting would make every restart depend on the Standby.

The lost write's receipt is the only trace. A server could compare its version with the time of the stream's gap at that position, but without a report no application would ask.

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
