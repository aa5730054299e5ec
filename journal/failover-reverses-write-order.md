# A failover reversed two successful writes of one thread

**Found by:** an independent tester (a model) who tried suspected bugs on real processes.

**Symptom:** Both writes succeeded, and the key kept the first value. The replay called the second `superseded`.

**Cause:** The old Active had acknowledged only the second. `ProducerPipeline` held that response behind the first write, and sent only the
first to the new Active.

**Fix:** An acknowledgement from before the latest loss epoch that has not reached the application is discarded, and the write is sent again
in order. A surviving write gets its original receipt, as a duplicate. It costs such writes a round trip; one that is bound to the old
cluster or epoch gets `OUTCOME_UNKNOWN`. Switchovers are not affected.

**Tests:** `FailoverReceiptTest.acknowledgementBehindAnUnansweredWriteDoesNotReverseTheOrder` and `survivingWriteKeepsItsReceipt`.

**Rejected:** Discarding at every new epoch. HTTP writes with `Baton-Epoch` would then get unknown outcomes in a plain switchover.
