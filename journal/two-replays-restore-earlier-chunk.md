# The replays of two reports put a load's earlier chunk over its later one

**Found by** an independent tester (a model) of the [fix for tails that have left the log](resumed-load-undoes-replay.md).

**How it showed.** One failover lost chunks 1 and 2 of a load, and that tail had left the log. The load sent chunk 1 again, and a second
failover lost that. After both replays the key had the value of chunk 1, and the cursor had passed chunk 2.

**Cause.** A row from the row store was attributed to its load only in the report that was being replayed. Against a row of another
export, the order of the epochs decided, although a load sends earlier chunks again in later epochs.

**Fix.** The other export's markers attribute its rows too, and the load's sequences decide.

**Cost.** One read of an export's markers per group of 1,024 keys that meets such a row.

**Test.** `LoadLossScenarioTest#replayOfAResentChunkKeepsALaterOneThatHadLeftTheLog`.
