# Scattered replicas

## The problem

A partition took three consecutive servers of a ring, so that batches form on few connections. At full size, several of 80 machines
were always starved. Two neighbors then took all 26 leaderships of such a server, and the longest waits were on adjacent servers
(36, 37 and 38 in one cluster, 31 and 32 in the other). Three servers sent all 77 replicas of a dead one.

## Method

`benchmarks/PlacementModel.java` runs the real planner on 40 servers and 1,024 partitions. All figures here are from that **model**, unless
they say otherwise. Its unit of time is one copy at a sender's full rate, 12 minutes at 200,000 rows/s. Its receivers have no limit, so it
flatters the cases with a single receiver. Widths were compared by changing `SCATTER_WIDTH`. Cells are for one zone; three zones.

## The width

| | ring (39e52b9) | 8 | **12** | 18 | 24 |
| --- | --- | --- | --- | --- | --- |
| neighbors, mean | 5.7; 7.0 | 8.7; 9.1 | 12.2; 12.3 | 18.0; 18.0 | 24.0; 23.4 |
| sets of three servers that hold a partition | 63; 78 | 79; 86 | 91; 94 | 124; 127 | 160; 224 |
| servers that take a server's leaderships | 2.5; 3.5 | 8.1; 8.1 | 12.1; 11.9 | 17.6; 17.5 | 21.3; 20.9 |
| the most that one takes, beside its own 26 | 14; 14 | 5; 6 | 4; 4 | 3; 3 | 2; 3 |
| a dead server's rebuild: time | 26; 26 | 10; 13 | 7; 11 | 6; 8 | 5; 8 |
| busy senders in it | 3.0; 3.0 | 7.7; 6.5 | 11.0; 8.5 | 13.5; 12.4 | 15.8; 13.5 |
| copies to get there from a ring, of 3,072 replicas | | 655; 698 | 1,069; 1,092 | 1,301; 1,322 | 1,495; 1,562 |
| Raft messages a second that a busy server sends, at most (calculated) | about 1,000 | 4,000 | 6,000 | 9,000 | 12,000 |

The last row is an append and an acknowledgement per follower and round of 4 ms. The ring's extra neighbors shared only a partition or two. The bytes do not change.
**The cost in packets and CPU has not been measured**: it needs 13 or more servers at their full rate.

Twelve takes the worst extra load from 54% to 15%. Eighteen gains 4 points more for half as many messages again. Three simultaneous failures hit a whole
set with a probability of 0.9% instead of 0.6 to 0.8%, and the window for a second and third failure is a third as long.

A wrong guess: that a ring has 40 sets. Evening out 1,024 partitions had already made them 63 to 78.

## Getting there

| option | verdict |
| --- | --- |
| Random placement | 39 neighbors and about 970 sets, by calculation. Not built. |
| An ideal layout as a function of the servers, and moves towards it | Any change of the servers changes all of it. Used only for a new cluster. |
| Single moves that lower the sharing, evened out afterwards | Two rules that can undo each other, with 30 GB a move. Not built. |
| Exchanges of two replicas that strictly lower one sum | Chosen. The counts stay even, and the moves end. |

- A new cluster's sets are formed greedily. Choosing the server with the fewest sets first repeated pairs at the end, and the repair left 126 to 133
  sets. Choosing the least shared pair first gave 91 to 95.
- Exchanges that first avoid new neighbors took 1,597 copies. With a price per new neighbor of 10, 4 and 1 times the limit, they took 1,523, 1,267 and 1,021, and
  ended with 13.7, 14.3 and 15.6 neighbors. The lowest price was chosen.
- Only followers are exchanged, which costs 5% more copies. No leadership moves during the waves, so the choices do not depend on which copy ends first.
- Afterwards a server still leads only in a few sets, so the leaders are chosen again, as a function of the sets.

A migrated cluster has 15 neighbors per server but 340 sets, so three simultaneous failures hit one with 3.4%. Growth from 40 to 60 servers leaves about 490 (before: 260 to 340).
Merging small sets would cost further copies, and was not built.

## Busy senders

| time; busy senders, with one zone | 39e52b9 | width 12, 2 copies per target | and 8 per target |
| --- | --- | --- | --- |
| a dead server | 26; 3.0 | 7; 11.0 | 7; 11.0 |
| then a new server | 55; 2.0 | 41; 2.4 | 12; 9.6 |
| from 40 to 60 servers | 64; 20.0 | 42; 27.4 | 24; 46.0 |

The middle column is from an earlier version of the model. Idle senders are a preference and no limit, because a stalled target would otherwise block its senders'
other moves. Only a leader starts a copy, so a rebuild cannot use more senders than the server has neighbors.

## Leader pairs between the clusters

Each pair is a connection with its own shipping batches. Both clusters use one deterministic function, so equal clusters start with 40 pairs, as before.

| after a change of one cluster only | 39e52b9 | now |
| --- | --- | --- |
| a dead server | 62; 69 | 67; 73 |
| then a new server | 86; 95 | 102; 108 |
| from 40 to 60 servers | 294; 322 | 434; 458 |
| from a ring | | 293; 325 |

Two rings that are scattered with the same inputs make the same exchanges, and end with 40 pairs. A hot partition or an earlier rebuild in one of them
breaks that, and nothing realigns leaders afterwards. Progress reports go to all replicas of the other cluster, so to 13 servers instead of 3.

## On real processes

7 + 7 servers with 32 partitions and 200,000 rows were created by 39e52b9, and started with this version under 200 checked writes/s. Each cluster made the same 8 copies in two
waves, within 35 s. Its pairs of neighbors went from 14 to 19, and the most shared partitions from 10 to 7. No request failed, and `verify` found no difference.
The 24 processes had three shared cores, so this run says nothing about latency.
