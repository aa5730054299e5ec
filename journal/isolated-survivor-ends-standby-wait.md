# A survivor that had been cut off ended the wait for the Standby

**Found by:** An independent tester (a model) of the core, in the fix of [a restored majority](restored-majority.md).

**How it showed:** One server was cut off, and the other two acknowledged writes, crashed, and started on old copies of their disks. Without
the Standby, the Active answered stale strong reads, and its streams then forked.

**Cause:** Any running server that remembered the crashed runs counted as their witness, however long ago it had last heard them.

**Fix:** A replica that sees a majority of its voters start after a crash waits for a new report of the Standby, as after a crash of all
servers. Every voter sees that before an election, since a crashed one first queries the others.

**Cost:** If two replicas of a partition crash together while the Standby is unreachable and not Offline, the partition waits for it, or for
`recover fork`.

**Wrong guess:** That the starting server could judge its witnesses. The survivor can win the election, so it must wait too.

**Test:** `RestoredMajorityScenarioTest#survivorThatWasCutOff*`.
