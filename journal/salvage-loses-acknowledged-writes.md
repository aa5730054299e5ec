# The salvage procedure deleted writes that were acknowledged while it ran

**Found by:** an independent tester (a model) of the recovery commands.

**Symptom:** With one bit flipped on all six replicas, a client went on getting acknowledgements after `salvage`. `recover --allow-empty`
then deleted 63 of its 270 writes, although no range was unreadable.

**Cause:** `recover` counts a group with a damaged leader as leaderless, but admission did not know about damage.

**Fix:** A leader with damaged rows refuses every new batch with `UNAVAILABLE`, and `status` shows writes as blocked. It still answers
duplicates and appends heartbeats and role records, so a switchover to an intact Standby works.

**Rejected:** Refusing only when every voter has announced damage. With two damaged replicas and the third one down, `recover` offers
`--allow-empty` too, and the same writes would be lost.

**Cost:** Availability. Such a partition already answered no reads of the damaged table, and now takes no writes either, until an intact
replica returns or an operator acts. With an intact replica, writes wait for the transfer of the leadership.

**Test:** `SalvageScenarioTest#partitionWithoutAnIntactReplica*` and `#damagedQuorum*` fail without the fix.
`DamageScenarioTest#partitionWithoutAnIntactReplica*` had required the acknowledgement, and now writes to the other partitions.
