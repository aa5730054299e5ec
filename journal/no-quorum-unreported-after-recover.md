# `status` counted replaced replicas as a quorum

**Found by:** An independent tester (a model) of the operator's tools.

**How it showed:** After `recover`, the only copy died, and the two replaced replicas returned. Nothing was writable, and `status` listed no
`NO_QUORUM`.

**Cause:** Every running server with a trusted disk counted as a voter.

**Fix:** A server's report names the replicas that have left their groups, and those do not count.

**What failed:** The first fix missed a replica with nothing to export, which is blank at once. Only the script on real processes showed that.

**Cost:** One field in a message between servers.

**Test:** `RecoveryExportScenarioTest#replacedReplicasAreNoQuorum`.
