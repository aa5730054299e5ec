# A replay skipped an expired row, and an older one reappeared

**Found by** an independent tester (a model) of the recovery commands.

**How it showed.** In a table whose time to live counts from a column outside the key, a failover lost the write that closed a parcel.
The replay counted it as `expired`. The older, open row then arrived from a load or from the replay of an earlier report, and never expired.

**Cause.** `LossMarker` wrote an expired row only if an older one was visible at that moment. That is enough only if no lower
version can outlive a higher one.

**Fix.** With such a time to live, the replay writes the expired row, unless the key has its version already. It still counts as `expired`.
Below the horizon nothing is written, because older rows are refused there too.

**Cost.** One write for each such row.

**Test.** `ReplayScenarioTest#expiredRowHidesAnOlderRowThatArrivesAfterItsReplay`.
