# An automatic failover never ended after a restart of the Standby

**Found by:** An independent tester (a model) of the core.

**Symptom:** West restarted while it was StandbyToActive. The roles stayed so for good, and the operator's `failover` only followed the stuck one.

**Cause:** The proof of the loss bound is in a leader's memory, and needs a round trip to the Active. Without it, `AutomaticTakeover` waited, unless the old Active returned.

**Fix:** After 15 s without the proof, the failover rolls back, and an operator can run one. The wait covers an election.
An operator's command within that time follows the automatic failover, exits with 3 and the reason, and must be repeated; the tester's script shows that.

**Not done:** Letting the operator's command replace the automatic failover. That would save the 15 s, but adds a transition to the role protocol.

**Cost:** An automatic failover whose proof is delayed for over 15 s starts again after another `--silence`.

**Test:** `AutomaticFailoverScenarioTest.proofThatARestartHasLostCausesARollback`.
