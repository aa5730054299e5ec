# A replay after `repair-time` overwrote later writes

**Found by** an independent tester (a model) of the recovery commands.

**How it showed.** A failover lost two puts whose versions were 75 s in the future. After `repair-time`, a client updated one key and
deleted the other. Once the time had passed the lost versions, a replay destroyed the update and undid the delete.

**Cause.** The repair lowers the partition's clock and its rows, but not the versions in the export or the report. The later writes looked older.

**Fix.** A look-up returns the last repair's version and position. If that repair follows the cut, and the stored version is not above the lost one:

| stored row | state |
| --- | --- |
| none, or its position precedes the cut | `missing`, and written with at most the repair's version |
| above the repair's version | `superseded` |
| any other | `undecided` |

Every write of a replay now names the position of its look-up, and the leader refuses it if a repair has followed. The keys are then marked again.
A replay does not move the cursor of a load whose version is still in the future, which would raise the clock again.

**Wrong guesses.** A first draft took every row below the repair's version for older. After two repairs, a write between them is below
it too. The draft's test passed without the fix; this one waits until the versions are in the future, and until the time has passed them.

**Cost.** A repaired row has neither its version nor its position, so a row from before the cut cannot be told from one that was written
between the failover and the repair. Lost writes of such keys are `undecided`. `LookupResponse` has more fields.

**Tests.** `ReplayScenarioTest#replayAfterATimeRepairKeepsEveryWriteSinceTheFailover` and `#timeRepairDuringTheReplayKeepsLaterWrites`.
