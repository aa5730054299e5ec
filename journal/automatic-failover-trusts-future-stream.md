# An automatic failover trusted a stream time in the future

**Found by:** an independent tester (a model) of the core, who tried to break the proof of the loss bound.

**How it showed:** All clocks were 300 s fast for 5 s. After their correction, the link was cut for 35 s and the Active died. The Standby
promoted itself with `--max-loss 10s`.

**Cause:** A stream's time never falls, so it stayed at the wrong time, and the bound was negative.

**Fix:** Each replica remembers a stream time that it has seen ahead of the agreed time. Such a time proves no bound, and no staleness of a
read, also after the agreed time has passed it.

**Cost:** No automatic failover until the stream time moves again, by itself or by `repair-time`. `status --json` has the new field
`timeAhead`.

**Test:** `AutomaticFailoverScenarioTest.streamTimeThatWasAheadProvesNoBound`, and `ClockScenarioTest.staleReadIsRefusedAfter*`.
The tester had also got a staleness of 9 s from a Standby that was 45 s behind.

**Wrong guess:** That it suffices to refuse while the time is ahead. The tester showed that the bound looks right once that time has come.

**What remained:** A Standby that lags by more than the step, or that restarts after the wrong time has come, never sees that time ahead.
See [its fix](standby-misses-clock-correction.md).
