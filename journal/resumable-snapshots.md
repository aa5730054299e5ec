# Snapshots that continue

## The problem

At 2.25 TB per server, a partition's copy takes 16 to 30 minutes (extrapolated). A pause of 1.5 s on one survivor restarted all four copies of a rebuild from
their first row, because a replica closed its sessions when it lost the leadership. A full-size cluster had 900 elections a minute, so a rebuild might never end.

## Options

| option | verdict |
| --- | --- |
| The next leader sends the changed rows before the cursor, and all rows after it | An increment reads the whole range, so frequent elections would restart that instead. Not built. |
| Keep the first state, take the remaining rows from any later snapshot, and replay the log | It survives the sender's crash, and writes commute. But the installed rows are ahead of their position, so a failover or a recovery would keep rows from beyond its cut. Not built. |
| The sender finishes its snapshot, whoever leads | Chosen. The receiver gets one immutable snapshot, so nothing new must be proved about the rows. It suits copies of files too, which exist on one server only. |

The price is that a restart of the sender, or of a follower that receives, begins that copy again. A session has no durable state.

## What it needed

- **The next leader offers too.** An ignored session would hold a slot and old files for half an hour, so the receiver refuses it. The leader closes it, and repeats its
  id to learn when the receiver is free, because each new snapshot seals the write buffers.
- **A sender can hang while it still offers.** The receiver therefore times pages and not offers. Any fixed timeout is wrong for either a copy of a second or one of
  an hour, so each side waits as long as the transfer has taken, up to 60 s. Its own pauses do not count.
- **The Standby's leader changes too.** The staged rows were already in its log, and `MarkStaging` adds the cursor. A new leader uses it only if those rows are still staged
  and it needs the same lowest position. At most four local entries may be pending, so only every fourth page has a mark.
- **A follower may not know the role.** It stops sending to the other cluster once the epoch or the stream's role changes, or the stream is suspended. The receiver
  now checks with each page, and not only the first, that a recovery has not given the snapshot up.

A wrong first test: with three servers and one empty disk, a paused leader leaves no quorum, so nobody else leads. The scenarios now move a replica among four.

## On real processes

4 + 4 servers on three shared cores of a noisy machine, two partitions of 105,000 rows, 1 MiB/s per sender, and a checked load of 100 writes/s. One run each.
A server was paused for 1.5 s every 4.5 s: eight times in both clusters during `rejoin --discard`, and four times during `node drain`.

| | 39e52b9 | now |
| --- | --- | --- |
| `rejoin --discard`, with 36 s of pauses | 74 s | 44 s |
| `node drain`, with 18 s of pauses | 54 s | 31 s |
| the snapshot that was installed | the last one, begun after the pauses | the first one, in all four copies |

One copy to the Standby ended at another leader than it began. `verify` found no difference in either run.

## Left

After a long copy, the log may have passed it, and an increment then reads the whole partition again. It continues through leader changes too.
