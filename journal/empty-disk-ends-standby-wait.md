# An empty disk beside an old one ends the wait for the Standby

**Found by:** An independent tester (a model) of [the fix for a survivor that had been cut off](isolated-survivor-ends-standby-wait.md).

**How it showed:** As there, but one of the two crashed servers returned with an empty disk. Strong reads were stale, and the streams
forked.

**Cause:** Only voters that query the others count as crashed, and a voter without its log sends nothing.

**What failed:** A replica without a leader that got such a query probed the other voters, and counted one whose log is missing as crashed.
One of three seeds still forked, probably because the election preceded the answer. That fix was not kept.

**Not tried:** To count every voter as crashed until it has been heard. A crash beside a dead server would then wait for the Standby too.

**Test:** `RestoredMajorityScenarioTest#emptyDiskBesideAnOldOne*`, an expected failure.
