# Replicas move as files

## Problem

A copy went row by row, at 80,000 to 300,000 rows/s per sender. A dead server of 2.25 TB would have taken 3.5 to 6.5 hours, and growth from 40 to 60 servers
9 to 11. A copy from the other cluster also passed through the Standby's Raft log, so each replica wrote it twice, and an increment read the whole partition and was
then merged row by row, with space for a second copy. [The store](partition-files.md) had just got immutable runs per partition. [The docs](../docs/internals/copies.md) describe the result.

## Decisions

| decision | the options that lost |
| --- | --- |
| Received runs belong to no keyspace until all are there. | A staged keyspace would survive the receiver's restart, but needs a durable rule that it is not compacted. A restart now costs at most the copies in progress, about two minutes each (extrapolated). |
| The receiver asks for byte ranges of the concatenated runs. | One request per run needs a round trip for each of thousands of small runs. Sending the ids that it has makes each request large. Resuming, a lost page and a wrong checksum are now one case: a missing range. |
| The port is opaque: an id, a size and a descriptor. | With the range logic in the store, the simulator would not have run it. Its runs are ranges of 32 positions, with ids from their content and their server. |
| A damaged table is refused. | Carrying its marker would copy the damage, and the receiver would at once need another snapshot. |
| One sender per snapshot | The runs of two replicas differ, so ranges from both cannot be combined. A server's 77 replicas already come from about 12. |
| The Standby's leader fetches once, and relays. | Each replica fetching for itself triples 30 TB on the link. Installing on the leader alone would commit a state whose rows are on one disk. Relaying pages as they arrive saves little, because other partitions use the link meanwhile. |
| `BeginCopy` is in the log. | Without it, a replica could discard a copy that it had confirmed, for a later leader's, while the installing entry commits. |
| A former leader finishes its fetch. | The next leader has none of the runs. The old design could continue there, because the rows were in the log. So the *loss* of the fetching server now repeats that partition's copy. |
| An increment rewrites the runs that straddle its position. | See below. Filtering on the receiver would send a whole window for one new row, and a minimum position in the label would cost every read. |

## Wrong guesses

- **The first design sent each run whose highest position is new, as it is.** A merged run also has old rows. The tombstone of one can be in a run that is skipped, and
  the receiver may have collected its own, so the row returns. Rows of a lost tail, which only a removal run hides, return likewise. `RunCopyTest#incrementOmits*` has the case.
- **Convergence was taken for a matter of bandwidth.** With a log of under a second, the fixed time of a round decides. The relay first waited for the 200 ms maintenance and
  three ticks, so each step now triggers the next. The scenario still failed: after the installation the receiver asked for the header again, and the sender forgot that it was done.
- A staged copy that was found damaged still counted for the majority, and would have replaced intact rows. One that a recovery had given up
  could have blocked later ones. Both were found by reading.
- Two benchmark runs copied nothing. While the log reaches back to its first entry, a new replica replays it. That raised the write p99 from 30 to 640 and 920 ms on three
  shared cores, against 17 to 83 and 21 to 98 ms with runs.

Rows now keep their positions between the clusters. A replay of lost rows therefore decides cases that it left `undecided`, and a rejoined cluster can send increments.

## Measurements

`HEAP=4g PHASE_SECONDS=12 benchmarks/replica-copies 20000000 40000` on `4276c2e8`: four servers with TLS on one quiet machine of 32 cores, which share its disk. **One run each**, not alternated.
The disk took 1,100 MB/s in synced writes of 1 MiB before the first row's run, and 328 before the second's. Rows are counted at 128 bytes, from smaller runs. A sender's rate omits the flush before its listing.

| | MB/s per sender | rows/s | write p50; p99; max in ms: without copies | with them | server cores |
| --- | --- | --- | --- | --- | --- |
| with `CopyThrottle` | 131 | 1.0 million | 5.3; 9.5; 19 | 5.9; 16.9; 53 | 3.8, then 4.7 |
| with its lowest rate raised to 2^40 | 380 | 3.0 million | 5.4; 9.8; 22 | 5.9; 23.2; 80 | 3.9, then 5.3 |

The aim was 2 million rows/s with a p99 within 20%. **Neither variant meets both, and neither meets the second.** Files alone gain a factor of ten or more over rows. The throttle halves the added p99, and
costs two thirds of the rate. How much of the remaining 7 ms the copies cause is unknown: a drain also moves leaderships, puts the load on three servers, flushes early and deletes files. A run that moves empty
replicas would tell. The throttle stays on, because the writes are the main job, and a rebuild still takes about half an hour (extrapolated).

In a full-size run under the peak load, an emptied server got its 74 replicas from 12 senders in 17 s: only 850 MB, at 120 MB/s for two seconds and then at about 50. That is the shape of the receiver's throttle.
It had taken an unknown baseline for an exceeded one, and then learned it from a server that had no load yet. A server without 2 s of samples from a time without copies now does not throttle, and a slower
sync counts only in proportion to the writes' latency. **Only unit tests have run these two changes.** Writes on one sender waited up to 470 ms for their quorum as the rebuild began; the cause was not found.

A pair of 39e52b9 that was stopped in the middle of `rejoin --discard`, with staged rows in its logs, finished it after the upgrade. A rejoin also ended in a current pair under load whose sender
was killed during the copy, and all of whose Standby servers were killed during a relay. `verify` found no difference in either.

### Concurrent moves

`benchmarks/PlacementModel.java` runs the real planner. Times are in copies at one sender's full rate, with one zone and with three. A receiver takes at most twice that rate.

| **model** | copies | only leaders send | followers too |
| --- | --- | --- | --- |
| a dead server | 77; 94 | 7.0; 11.0 | 7.0; 11.0 |
| from 40 to 60 servers | about 1,220 | 36.2; 31.0 | 30.2; 29.6 |
| an empty disk | 77; 78 | 38.7; 39.6 | 38.7; 39.6 |

The limits of `MovePlanner` and `SnapshotSlots` are not what binds, so they stay. A dead server's partitions have replicas only on its 12 neighbors, which allows 6.4 at best. With three zones
the planner makes 16 further moves. Growth keeps 40 senders busy, and an empty disk is bound by its own speed. Followers gain up to 17%, and nothing for a rebuild, against our expectation. They also
stand in for a leader whose disk is slow.

## What remains

[What a copy costs](copy-cost.md) and [copies that outlast their receiver](resumed-copies.md) continue this entry, and reverse its decisions about restarts and about relaying.
`benchmarks/replica-copies` has since got other arguments.

`Increment.readNextBatch` and five local commands exist only for the logs of 39e52b9 and earlier.
