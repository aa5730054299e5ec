# A server with a replaced disk held two of four votes

**Found by** an independent tester (a model) of replication inside a cluster.

**How it showed.** east-3 started on an empty disk, and was paused while it rejoined. 31 to 34 of 64 partitions lost their leader,
although east-1 and east-2 never failed. After another replacement of that disk, only `recover --accept-data-loss` was left.

**Cause.** The leader promoted the new member before it removed the old one. A membership takes effect when it is appended, so
the voters were {1, 2, 3-old, 3-new}, and every majority needed server 3. [The first design](membership.md) had considered only
the loss of another server in that window.

**Fix.**

- Once the learner has caught up, its silent predecessor is removed, and only then is it promoted: {1, 2, 3-old}, {1, 2},
  {1, 2, 3-new}. Servers 1 and 2 are a quorum of each. The same rule removes a learner whose server has returned to its old disk.
- Logs of earlier releases can end with the four voters. In that membership, {1, 2} is now a quorum too. It intersects every
  majority of the four, of {1, 2, 3-old} and of {1, 2, 3-new}, and the leader's next change of voters can only be to one of those.
  The only majority of an adjacent membership that it misses has both 3-old and 3-new, which never run together.

**Rejected.** Swapping the two members in one entry, or counting a majority of servers, makes {1, 3-new} a quorum, which misses
{2, 3-old}. Removing the predecessor on a join request lets a late request remove a live voter.

**Cost.** None: it takes as many entries as before, and {1, 2, 3-old} needed both other servers already.

**Tests.** `MembershipScenarioTest#serverThatFailsDuringItsPromotionCostsNoQuorum`, and for the old logs,
`MembershipChangeTest#twoServersElectAndCommit*` and `#oneOfAServersTwoVotersElectsNoLeader`.
