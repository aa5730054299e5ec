# A restart ended the wait for the Standby

**Found by:** An independent tester (a model) of the core, in the fix of [a restored majority](restored-majority.md).

**How it showed:** Two restored servers heard the Standby while they had no leader, and were stopped. Started again with the link cut, the
Active answered stale strong reads. After `rejoin --discard`, the report covered 4 of 16 erased writes.

**Cause:** Any report of the Standby cleared the durable mark of the wait, but what the report proved stayed in memory until a leader acted
on it.

**Fix:** The mark is cleared only once every stream of the server has continued under a leader.

**Cost:** A second restart before that needs the Standby again.

**Test:** `RestoredMajorityScenarioTest#reportThatNoLeader*`.
