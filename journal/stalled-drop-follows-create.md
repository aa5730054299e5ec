# A stalled `table drop` took effect after a `table create` that had found the table

**Found by:** a developer (a model), while fixing [other late requests](late-attempt-undoes-later-command.md). It was shown in the simulator.

**How it showed:** A drop timed out in a stalled connection. `table create` found the table, and succeeded. The drop then arrived, and deleted the
table with the rows that had been written since.

**Cause:** Each administrative decision invalidates the stalled attempts for its subject, by an entry in the log of changes. A create that found
its table wrote none, since thousands of applications may do that at their start.

**Fix:** A drop takes two attempts. The first only writes an entry that is not applied, and the caller continues from that version. A create writes an
entry if such a one is its table's latest. So a stalled first attempt drops nothing, and a create invalidates a stalled second one.

**Rejected:** An entry for every create. Concurrent creates would invalidate each other, and push the entries that retries need out of the log. Requiring the
drop's own entry: two concurrent drops could invalidate each other without end.

**Cost:** One more round trip and role store transaction for each drop. A create between the two attempts makes the drop start again. No format changes.

**Tests:** `LateRequestScenarioTest#stalledDrop*` and `#stalledSecondAttemptOfADrop*`.
