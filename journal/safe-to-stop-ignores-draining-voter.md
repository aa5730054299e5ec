# `safe-to-stop` passed for a draining server that a partition needed

**Found by** an independent tester (a model) who tried the leads of earlier testers.

**How it showed.** A draining server still voted in a partition whose two other voters were dead and paused. `safe-to-stop` exited
with 0, and the partition stayed down after the paused server had resumed.

**Cause.** For a partition without a leader's report, the command went by the placement, which a drain changes before the votes.

**Fix.** The voters of such a partition are unknown, so it blocks every server of its cluster.

**Cost.** While a partition has no leader, the command also refuses servers that have nothing to do with it.

**Test.** `StatusRenderingTest#drainingServerMayStillVote*`.
