# `salvage` returned rows that a failover had lost

**Found by:** an independent tester (a model) who tried the leads of a review. The second cause was known from an audit, and had never been
reproduced.

**Symptom:** A Standby replica that was down during a rejoin had the highest position, so `salvage` read it first. The file had 100 lost
rows, and lacked the 100 that the new Active had acknowledged.

**Cause:** `salvage` ranked copies by position alone. Second, a rewind's removal of keys cannot be ingested into a file that is damaged at
those keys. The segment was marked as damaged, but `salvage` still returned its readable, lost rows.

**Fix:** A replica offers no rows if it has missed a loss of its own cluster, or ends above the cut of a later report. A failed removal is
recorded in the segment's marker, and `salvage` then reports the table as unreadable on that replica and reads the next one.

**Rejected:** The check of stale reads, `isAbandoned`. It knows only the last failover, so a replica that stays down during two would pass.

**Cost:** A failed removal costs the replica's whole table, not only the removed keys. Markers of earlier releases do not say whether a
removal has failed.

**Test:** `SalvageScenarioTest#replicaThatHasMissedTheRewind*` and `SalvageReaderTest#rowWhoseRemovalHasFailed*` fail without the fix.
