# One possible loss was reported twice

**Found by:** the simulator, with seed 4001016.

**How it showed:** After a crash of the Active and `rejoin --discard`, a correct report began epoch 2. A second one for the same partition and position began epoch 3. No row was lost.

**Cause:** A leader that has committed a suspension begins a new era on its next tick. Another server collected its status in between, and committed the report.
The era's first entry is a suspension in the current epoch, which that report did not cover.

**Fix:** A partition asks for its report only once no era is due.

**Cost:** At most one tick.

**What failed:** The first guess was [the record of a discarded witness](false-report-after-discard.md), but a trace showed only one such suspension.

**Test:** Seed 4001016 of `SeedRegressionTest` fails without the fix.

## A leader that ends before its era

Only the leader that had appended the suspension knew that an era was due. If it was paused first, its successor asked for the report, and the era began when the old leader resumed, with a second report (seed 15002878).

**Wrong guess:** That was first listed as a harmless known issue. A second reader (a model) then showed that no era began at all if the leader was killed. A server that returned with about 200 more terms was
elected, and writes that were saved after the repair were lost without a report. It needed two disks and the role store from one backup.

**Fix:** A new leader begins the era if its own cluster's stream has an unreported suspension, and no era is known to have begun with it or since. The reader's six failing cases pass.

**Cost:** No format has changed, so a replica that has its suspension from a checkpoint or a snapshot does not know of an era, and begins another. If the report commits at that moment, a second one follows.

**What remains, by the code:** A log that is older than its own cluster's activation is excluded, as are a failover and a recovery. Storing the term with the suspension would remove the cost above.

**Tests:** `RepeatedRestoreScenarioTest#successorOf*` and `#leaderThatIsPaused*`.
