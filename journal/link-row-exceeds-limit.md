# A row can exceed the size limit in a link's target (no bug)

**Found by:** A model, by reading.

**The suspicion:** A null column before a row's last value takes a byte. In a target with another column order, a row at the limit of 1 MiB exceeds it.

**Decision:** No row is lost silently. The table stalls with an error that names the size and the limit, and its backlog stays above 0. A target table with the source's
column order receives the row.

**Test:** `LinkRowLimitScenarioTest`.
