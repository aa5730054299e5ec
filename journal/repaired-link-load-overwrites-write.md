# A repaired link let a load's row replace a later write

**Found by:** An independent tester (a model) of recent fixes, on real processes.

**How it showed:** With the source's clocks ahead, a load wrote two keys that a client had put and deleted after its opening. After `repair-time` and their expiry in the
source, the link gave the target the load's values, at `pendingPositions` 0.

**Cause:** [A row that the source no longer stores](twice-repaired-link-reverses-updates.md) got the repair's version. Among equal versions the later row wins, but a
load's row can follow a higher version in the log.

**Fix:** The read that finds the repairs also collects the bulk versions from the future, and adds those in the loads' cursors. A row is sent one version lower for each of them at
or above its own. That keeps every order that the log's order does not.

**Rejected:**
- One version lower for all loads lets an earlier write beat a load.
- Subtracting the clocks' offset moves rows below those from before the jump.
- The highest version of each key needs unbounded memory, and a new transfer lacks it.

**Limits,** by reading: Over 1,024 bulk versions from the future in one partition, the lowest become equal. Two such loads can also tie if a transfer restarts between their rows, and
the cursor of the later load is gone or has moved.

**Cost:** The first read of the backlog before a repair now decodes its rows.

**Test:** `LinkTimeRepairScenarioTest#expiredRowsOfLoadsAndClients*`.
