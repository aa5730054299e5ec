# `node remove` printed "0 replicas left", and waited

**Found by** an independent tester (a model) who tried the known suspicions.

**How it showed.** With two of five servers dead, `node remove` of one of them printed "0 replicas left" and never ended. That invited
erasing a disk that a partition still needed.

**Cause.** Only partitions with a leader's report were counted, but the drain needs all of them.

**Fix.** A partition without a report counts for the servers that are placed in it, or draining. The progress line names such partitions
as the cause of the wait.

**Cost.** The count is an upper bound while a partition has no leader.

**Test.** `StatusRenderingTest#drainingServerMayStillVote*`.
