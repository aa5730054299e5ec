# Copies that outlast their receiver

## Problem

A replica of 29 GB takes minutes inside a cluster, and 12 minutes at the 40 MB/s of one connection between the clusters. [The first design](replicas-as-files.md) repeated it
after a restart of its receiver, and after the loss of the Standby's fetching server. A new replica also replayed a complete log, which had raised the write p99 from 30 to 640 ms.

On separate machines, a `rejoin --discard` showed a second cost of relaying only complete copies. The last byte crossed the link after 68 s, but the rejoin
had not ended after 120 s. A fetcher with a slow disk began its relays up to 40 s after its fetch, two at a time, at 47 to 140 MB/s.

## A restart

| option | why it lost |
| --- | --- |
| List the received runs in the manifest, as a staged keyspace. | It needs a rule against compacting them, a checkpoint per run, and has no partial run. One run can be most of a replica. |
| A progress record that is synced after its data, and trusted | Its order against the manifest, the deletion of files and the reuse of their numbers would all decide whether rows are right. |
| **An index that is only a hint** | chosen |

The receiver reads each kept run again, and compares its checksum with the new listing. A lost, torn, outdated or flipped entry therefore costs a fetch and nothing else.
The price is one read of the kept bytes, which no throttle paces. A partial run continues at a multiple of 8 MiB, which the file's size shows to have been synced.

The runs of two replicas differ, so the index names the sender, and the receiver asks that one to offer.

**Wrong guess:** the leader first delegated whenever its offer had no answer for 500 ms. A *paused* receiver then found three offers, and changed its sender.
`SnapshotRateScenarioTest#snapshotContinuesAfterAPauseOfItsReceiver` caught it.

## The loss of the fetching server

| option | why it lost |
| --- | --- |
| A restarted follower resumes its fetch. | It helps only if the server returns. It must also prove that the session is the one of the log's `BeginCopy`, or two snapshots could be staged under one id. |
| The fetcher pushes each page to the others. | It needs its own messages, flow control, reservation and recovery from a gap. |
| **The others pull from the fetcher's unfinished import.** | chosen |

An early relay is an ordinary session whose reads wait for their bytes, so it needs no message and changes no rule of the staging. The next leader appends a new `BeginCopy`,
and its listing matches the runs that it has. It waits only 5 s for the silent server: the former wait of up to 60 s ended just as its own runs were discarded,
and as the sender gave its slot to another partition.

The two relays share their sender's rate, so they fall behind a fetch that runs at more than half of it. With `snapshotBytesPerSecond` at 30 MB/s on a local pair, a fetcher that was killed
cost 289 MB on the link for a partition of 247 MB. Relays of copies that had ended sent 36 to 51% of their bytes afterwards, in place of 100%. `verify` found no difference.

## A complete log

Only a learner with an empty log waits for a snapshot, because a quorum may need a voter. A leader whose rows are damaged still sends its log, which may be the only intact copy.
Below 16,384 rows a replay is as cheap, and keeps the whole log on the new replica.

## Tests

- `ImportRestartTest` runs 40 faults per seed against the model: a power loss at any operation, a kill, a full disk, or a flipped bit in a run or the index.
- A simulated restart loses one received run in 32, flips a bit in another, and cuts the partial one. The random simulation therefore covers it. `CopyRestartScenarioTest` counts the bytes that are sent again.

## What remains

- A crash between the end of an import and the next checkpoint repeats the copy.
- Runs are discarded after 60 s without an offer. After a longer outage of the receiver, its sender's slots may be taken for longer than that.
- A member that is far behind a log that still reaches back replays it. An increment would be cheaper, but would cost it the log that the Standby may need.
- A Standby that is empty while the Active's log is complete also replays it.
