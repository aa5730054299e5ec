# After the promotion of a half-rewound cluster, loads and links skipped missing rows

**Found by:** An independent tester (a model) of the recovery commands.

**How it showed:** The Active died during a rejoin, and the old cluster was promoted. A load that was run again succeeded with 16,688 of its
30,000 rows, and a link had no backlog with none of its 1,000.

**Cause:** A rewind removed the tail's rows first, and took the cursors back only in its last entry.

**Fix:** Before its first row, a rewind fetches the Active's state at the cut, and installs only its cursors, with the new local command
`ReplaceCursors`. At every step the rows then include all that the cursors cover. The promotion's report [has the earlier
cut](promotion-cut-hides-lost-writes.md), so the other cluster returns by a snapshot.

**Rejected:** Refusing the promotion, which is the last resort. Installing the whole state first: that discards the positions of the log,
from which a new leader reads the remaining keys.

**Cost:** A rewind with rows fetches the cut state twice. The log has one more kind of entry.

**Test:** `RewindPromotionScenarioTest`.
