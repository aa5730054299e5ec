# `getLossStatus` failed while partition 0 was unavailable

**Found by:** A reviewer (a model), by reading.

**How it showed:** With two replicas of partition 0 down, `getLossStatus` timed out, also for receipts of partitions that took writes.

**Cause:** The client makes sure of a current role record with a strong read, and always sent that to partition 0.

**Fix:** `RoleProbe` still reads partition 0 until the deadline, and meanwhile another partition every 500 ms. The first answer counts.

**Rejected:** Reading all partitions at once: an application judges many receipts during an outage.

**Cost:** At most one more read in progress per call.

**Test:** `LossStatusScenarioTest`.
