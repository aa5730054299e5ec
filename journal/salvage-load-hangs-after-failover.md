# A load of a salvage file hung after a failover

**Found by:** An independent tester (a model) of the clients and connectors.

**Symptom:** The command wrote nothing for its whole `--timeout`, and then failed with a sequence gap.

**Cause:** `SEQUENCE_GAP` is retryable, and the restorer repeated one fixed batch. [The replay had the same mistake](replay-retries-sequence-gap.md).

**Fix:** When a loss report begins, the restorer stops, and the command sends its files again under a new producer. Waiting for a gap would not do: the lost batches
may be in a partition that it has finished.

**Cost:** A failover repeats the look-ups of all rows. Those that survived are not written again.

**Test:** `FailoverCommandsTest.loadOfASalvageFileSendsItsLostRowsAgain`.
