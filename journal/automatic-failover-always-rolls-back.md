# One server that died while starting made every automatic failover roll back

**Found by:** an independent tester (a model) of the core, who tried to break the proof of the loss bound. That proof had introduced it.

**How it showed:** With the Active dead, a failover began every 35 s, and rolled back because it "could lose 43378 ms".

**Cause:** A record without a time is dated by its first read. The check before the promotion read the records anew, so the old record
counted as just written.

**Fix:** Both checks share what they have read.

**Cost:** None. After a change of the controller, one attempt still rolls back.

**Test:** `AutomaticFailoverScenarioTest.oldRecordOfAServerThatDiedWhileStarting*`.
