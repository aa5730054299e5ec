# An empty disk beside an old one ends the wait for the Standby

**Found by:** An independent tester (a model) of [the fix for a survivor that had been cut off](isolated-survivor-ends-standby-wait.md).

**How it showed:** As there, but one of the two crashed servers returned with an empty disk. Strong reads were stale, and the streams
forked.

Reading the code gave three more ways, which the simulator showed in every seed:

- The second old disk answers the first one's query, but its own query is late. Three runs on real processes had not shown that.
- The survivor returns only after the two old disks have elected a leader, and gets the leadership.
- The Standby is taken Offline after the crash.

**Cause:** Each replica had to see the crashes itself, as queries. A voter without its log sends none, and the survivor can miss any of them.

**Fix:** A crashed voter hears from every other one before it votes, so it is the one that knows. It now also counts itself after it has become certain,
and each voter that answers as uncertain or without its log, unless an exclusion covers that voter. If that is a majority, its vote carries the wait to
the candidate (`RaftEnvelope.standbyWait`). Every quorum has such a vote, in each later election too. A candidate ignores it if its stream has reached
a later epoch, so a voter that has missed `recover fork` starts no second wait. That failed
[after the voter's restart](returning-voter-restarts-standby-wait.md), for [a moved replica](moved-replica-counts-as-crashed.md) and for [a paused leader](paused-leader-skips-standby-wait.md).

**Cost:** A crash together with another replica's disk replacement waits for an unreachable Standby, as two crashes do. Such a vote has 8 more bytes.

**What failed:** A replica without a leader that got a query probed the other voters, and counted one whose log is missing as crashed.
One of three seeds still forked, probably because the election preceded the answer. No probe can help a survivor that is still cut from that voter.

**Rejected:** To count every voter as crashed until it has been heard. A crash beside a dead server would then wait for the Standby too.

**Tests:** `RestoredMajorityScenarioTest#emptyDiskBeside*`, `#lateQuery*`, `#survivorThatReturns*` and `#survivorDoesNotReplace*` fail without the fix.
`#voterThatHasMissed*` guards its cost.
