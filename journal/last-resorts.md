# Last resorts

## The problem

Walking through the states of a pair showed some with no command that led out of them:

| state | before | now |
| --- | --- | --- |
| one partition of the Active without a quorum | a failover and a copy of the whole cluster | `recover` |
| the same with the other cluster Offline, in both clusters, or in a single cluster | nothing | `recover`, the Standby first |
| a failover whose target loses a partition after it has begun | waits for ever, and blocks every other role change | `recover` |
| the Active gone beside an Offline cluster | nothing | `recover --promote` |
| the role store without its data | nothing | `recover role-store` |

## Replacing a group

The "lost" servers may only be cut off. Two of them are a quorum, and have clients.

| option | result |
| --- | --- |
| Force a membership on the survivor, offline | Rejected: the old majority goes on committing. |
| Jump the term | Rejected: one rejected append raises the old leader's term, and the old group then looks like the new one. |
| A range of terms per incarnation, and no message between ranges | Chosen. It needs no new field on disk or on the wire, and costs one comparison per Raft message. |

That keeps the groups apart, but does not stop the old one. The lease does: it proves that a server's role record was current 5 s ago.
The first draft therefore kept the decisions in the role record. At an estimated 250 bytes for each of 1,024 partitions, every later
switchover would have written 250 KB during its pause. They are now a document of their own. The role record has its version, 8 bytes, and
a server defers a role record until it has that document.

The wait for the leases is not skipped when every server responds, because a replacement may respond under the name of a process that is cut off.

## The seed's uncommitted entries

A later leader of the old group may have acknowledged other writes at their positions. A cut after them would call those writes safe.

- A seed that has not restarted discards them. The cut is exact.
- After a restart the commit index is unknown, and the row store may have rows of any entry. Discarding entries would leave rows
  without records. They stay, and the cut is at what the seed or the other cluster can confirm. The report then names more than was lost, never less.
  They are not replicated before the report exists, or a failover's cut would cover them.

## What cannot be fenced

An Active beside an Offline cluster renews its leases among its own servers, so that it survives the loss of the role store too. The same
property means that no other site can stop it. Dropping it would trade a documented guarantee for a safer last resort; we kept it. `--promote` needs
`--powered-off`, and checks what it can: no server of the Active responds, and none updates its record in the role store. The same holds
for a cut-off majority of a single cluster's grantors.

## The role store

Servers and clients ignore a document with a lower version, and ZooKeeper cannot set one. The restore raises it with up to 2,000 puts per
transaction. Each server also copies the documents to its disk, for a pair that loses the store while every server is stopped. A copy that is durable
before the server acts would add an fsync to every switchover's pause, so it is written up to 2 s later. The first version left out the server's own
record: with no running witness, every disk was then untrusted, and no partition had a quorum.

## Wrong guesses

- A drained partition does not stay drained once its group is replaced. Drain notices now name the version of the recoveries.
- A recovered old Active may be behind the failover's cut. Its seal would fork the stream there, and lower the cut over writes that survive. It catches up first.
- An empty role store is not like an unreachable one: a table change decoded an absent document.
- The simulator's checks assumed that loads, links and exports send every lost row again. They do not once both clusters had the row. A run that loses such a row
  checks receipts, strong reads and the equality of all replicas, but not the history of loads and links.
- Random runs found that an Active recovered from empty took the old Active's lost tail, and acknowledged writes that a report called lost. It now stops at the cut.
- They also showed that a group recovered during a failover can activate the epoch a second time, at a higher position. Its report now has a version bound, which covers the first group's client writes.
- The checks have no model of a stream that has kept a replaced entry, or has forked after its recovery. Such a run ends with writable partitions and equal replicas.
  A check without a model still requires that each write outside every report keeps its position, and that no strong read is older than it.
- Skipping the replay after a last resort hid a fault: a later loss had taken the export, and the replay reported success with 0 of 156 rows. It now fails.
- A rewind copies the Active's current rows. If the Active lost them before the rejoin ended, the clusters differed for good (2 seeds in 3,500 showed the state).
  The rewound cluster now takes a snapshot of each partition in a later report. Storing the position of the copy would save some of these snapshots, but needs a new field in every checkpoint.
- A recovered Active reported its loss before the old Active's records up to the cut had arrived. It now waits for as long as they arrive.
- One seed in 1,100 reported a suspension twice: a leader's cached state still awaited the report that had just arrived. The second report called new writes lost.
