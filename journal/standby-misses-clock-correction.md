# A Standby that had missed a clock correction misjudged its loss and its staleness

**Found by:** A developer (a model), by reading. The simulator then showed it.

**How it showed:** All clocks were 40 s fast. The Standby lagged by more than that at the correction, or was down until the wrong time had
come. It then promoted itself beyond `--max-loss`, and understated its staleness by 40 s.

**Cause:** [The earlier fix](automatic-failover-trusts-future-stream.md) distrusted only a stream time that the running replica had seen
ahead.

**Fix:** The bound no longer rests on the stream's time alone. The Active's progress reports echo each Standby server's last heartbeat. Once
a replica has the reported position, it has every write that was acknowledged before that time. The bound takes the earlier of the two
times, and without such a round trip there is none. For staleness, a replica also distrusts its last record when its confirmed time steps
back, and the Active reports the last point that it has seen in the future.

**Rejected:** Saving the mark: a Standby that is down at the correction never has one. Requiring the round trip for staleness too: a Standby
that restarts during an outage of the Active would answer no read, which is far more common than a clock correction.

**What failed:** At first only the leader had the proof, so any change of leader during the outage prevented the failover.
`LeaseWaitScenarioTest#jumpDoesNotStart*` showed that.

**Cost:** No automatic failover while a server that has started since the Active became silent leads a partition. The bound counts the
link's delay twice. A progress report has 40 more bytes, and `status --json` has `caughtUpTimeMillis`.

**Remaining:** A replica that starts after the correction and after the wrong time has come, and hears from no Active leader that has seen
the correction, understates its staleness by the step. So do records that are in flight during the correction, until the next report
arrives.

**A second attempt, undone:** A Standby replica refused stale reads from its start until `CatchUpProof` had a time for its position. The remaining case then
passed, and so did the scenarios of clocks, maintenance and rejoins. But a Standby that restarts while its Active is lost, or after a fork, never gets that proof.
`export --cluster` uses stale reads, so it could no longer save the rows that only this cluster has. That would trade a wrong staleness for lost rows.

Two other designs were not built. Answering with an unknown staleness needs a new value in the client's and the HTTP interface. A record of each backward step in
the role store would reach a starting server, but not if every server was down at the step.

**Test:** `CorrectedClockScenarioTest`. The remaining case is its expected failure.
