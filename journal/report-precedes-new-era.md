# One possible loss was reported twice

**Found by:** the simulator, with seed 4001016.

**How it showed:** After a crash of the Active and `rejoin --discard`, a correct report began epoch 2. A second one for the same partition and position began epoch 3. No row was lost.

**Cause:** A leader that has committed a suspension begins a new era on its next tick. Another server collected its status in between, and committed the report.
The era's first entry is a suspension in the current epoch, which that report did not cover.

**Fix:** A partition asks for its report only once no era is due.

**Cost:** At most one tick.

**What failed:** The first guess was [the record of a discarded witness](false-report-after-discard.md), but a trace showed only one such suspension.

**Test:** Seed 4001016 of `SeedRegressionTest` fails without the fix.

**What remains:** Only the leader that has appended the suspension knows that an era is due. If it is paused first, its successor asks for the report, and the era begins when the old leader resumes. That
gives a second report, which covers no write (`RepeatedRestoreScenarioTest#leaderThatIsPaused*`, expected to fail). By the code, no era begins at all if that leader never resumes.
The next step is to derive the need from the log: a suspension whose entry is in the current era. It was found too late in the round to change the protocol.
