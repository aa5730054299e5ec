# A removed replica with a higher term was never deleted

**Found by** an independent tester (a model), by reading. A scenario confirmed it.

**How it showed.** A replica whose election had failed was then moved away. Its server kept the rows and the log.

**Cause.** It refused a dismissal from a term below its own, and a removed member cannot raise the group's term.

**Fix.** It compares the term of its last entry instead. Only a later leader that has added it again outdates a dismissal, and that
leader's entries show it.

**Cost.** None.

**Test.** `MembershipScenarioTest#removedReplicaIsDeleted*`.
