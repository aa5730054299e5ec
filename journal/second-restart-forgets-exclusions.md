# A second restart forgets a dead server's exclusion

**Ended for intact disks** by [the evidence of a crash](intact-majority.md); only a suspect disk can still wait like this. Found by an independent tester (a model) of the core, by reading. The simulator shows it.

**Symptom.** Server B crashes, and A excludes it. A then crashes for good. B starts, and A's record in the role store proves that B's disk has all that the two did together, so B and C can continue. If B crashes again before it has reached C, the partition waits for A, or for `recover`. No answer is wrong.

**Cause.** `RestartEvidence.coversVoter` ignores the peers' exclusions for a member that was already uncertain. A peer's sequence covers one run, and the disk does not record in which run the uncertainty began.

**No fix was tried.** Without that condition, an old copy could confirm itself with an exclusion from a later run. A safe fix must store the exempted voters with the uncertainty, which changes the log's state.

**Test.** `RestartScenarioTest#recordOfADeadServerConfirmsADiskThatStartsAloneTwice` passes now.
