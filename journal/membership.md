# Membership and rebalancing

**Problem.** Servers are added, drained and lost while both clusters keep running, and a replica with a lost disk must not
vote.

**One mechanism for both.** The topology only says where replicas should be. A replica that is not a voter asks to join, and
the leader takes one Raft step at a time towards the placement. A lost disk is then the same case as a move whose source and
target are one server. The controller needs no record of moves in progress: it compares the placement with the voters in the
status.

- **Promote first, remove second.** Removing the old member first would let a late join request of an earlier replica remove
  a live voter. A learner is promoted only after it has answered.
- **Each replica has its own log group id.** With the partition as the id, a partition that returned to a server would read
  the state that its predecessor had at start-up.
- **Hot partitions are balanced as a class of their own.** One cost function over load and count was considered. It moves
  cold replicas away from a hot one, which unbalances the data, and it changes with every measurement.
- **The first placement runs the planner to its end.** The plain ring is uneven when the server count does not divide the
  partition count, so the controller began to move replicas right after `init`. The simulator showed that in 118 of 300 seeds.
- **Founding needs an unchanged placement.** The first rule was "topology version unchanged", under which a change in one
  cluster would have kept the other from ever starting.
- **Then the topology kept the founding placement.** With the rule above, two founders of a partition that started after the
  first move left it without a leader for good. Delaying the first move until every partition has a leader closed that for
  drains, but cannot apply to a dead server: one partition without a majority would stop the rebuild of all others. Reading
  the servers' records to see who has founded would work too, but still fails if one founder is late and another then dies.
  A late founder is now the same as one that founded in time and paused, which Raft handles. It costs a second copy of the
  placement in the topology, about 10 KB for each cluster with 1,024 partitions.

First run on real processes: removing three of six servers and adding them again, under 10,000 rows/s and three switchovers,
took 7 to 11 s per server, and `verify` found no difference in 552,743 rows.

**Ready too early.** A server with a replaced disk reported ready as soon as it voted. For 200 ms the group then had four
voters, one of them its dead predecessor, and stopping another server in that window left no majority. The disk test on real
processes hit it in a full run. A replica is now ready only once its predecessor has been removed.
