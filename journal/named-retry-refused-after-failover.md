# A retry of a lost HTTP write got 409, where the manual promised a new receipt

**Found by:** An independent tester (a model) of the clients and connectors.

**Symptom:** A failover lost sequences 0 to 7. The producer wrote 8, and then retried those. Each got `CONFLICT`. So did the retry of an applied write after a day, and its message said only "not applied".

**Cause:** The manual was wrong. The cursor is above those sequences, and has no record of them. Applying one would put it after a later write of the same producer, or apply it twice.

**Fix:** The behavior stays, since the server cannot tell the cases apart. The manual names both, and the message says that an earlier attempt may have been applied.

**Test:** `DuplicateCheckTest` and `ReusedSequenceScenarioTest` already require the refusal.
