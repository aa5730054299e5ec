# Gateways at full size

**The question.** Do gateways bring 40 + 40 servers under 35,000 packets/s each at the full load, and what limits a write and a switchover
once they do? One machine cannot answer it: the packet limit, the starved hosts and the slowest of 80 servers exist only on separate machines.

**The second question.** With the generator's cost cut, shorter batch intervals and the new row store, what are the waits at the full load and at
twice that, and what do scattered replicas cost beside the ring?

**The job.** 131 shared virtual machines, as in [the table from before](where-the-time-goes.md): 40 + 40 servers of 6 cores, 1,024 partitions, 4,000 clients on 40 machines,
4 machines for loads and the link, 70 ms between sites, TLS and default settings, through `benchmarks/full-size`. The full load is 600,000 writes, 200,000 bulk rows, 100,000 inbound rows and
60,000 look-ups a second. **The data is not full size:** each run began with empty tables, without a time to live, so there was almost no compaction. Each run ran once.
Every acknowledged write was checked. None was lost or failed, and no read was wrong.

## Where the time goes, on `12d574a4`

Ten switchovers, 15 s apart, at the full load. Their rows have the median of the ten, and the worst in parentheses. Times are in ms.

| phase | limit, and how it was counted | half | 90% | last | up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| One write, without role changes | 7: three round trips of 2 and an fsync. The control, which paces its flushes too, needs 47, and 142 at p99. | typical: 71 | slowest 1%: 177 | 1,019 | Of the median Active server's 6 cores: 21% computing, 30% in the kernel, 1% waiting for the disk, 7% withheld by the host, 39% idle. The tunnel is in the first two. In the leader, the oldest write of a response waits 10 for its round, 13 for a follower and 1.5 for its fsync. The other 46 are pacing, tunnels and the generator, and were not measured apart. | Slower machines: the longest stages were the generator's own delay, and the way to or an unanswered request at a few servers. Hosts withheld up to 3.0 of a server's cores. |
| From the request to the command's end | 400: three rounds of markers, the first commit and the pause | | | 4,900 (8,700) | Waiting for the lag to settle, while writes flow. | Not examined. |
| The 40 old Active servers learn of the fence | 35: one way between sites | 58 (74) | 72 (82) | 89 (104) | Waiting for the role store's notification. | No tail of its own. |
| The fence is committed in all partitions | 3: a round trip and an fsync | | | 49 (63) | Waiting for a round, and for followers. | Another server in eight of ten. |
| The Standby has applied every fence | 38: one way, and a commit | | | + 94 (176) | Waiting for the link and for followers. | Another server in most. |
| The 40 new Active servers learn of the promotion, from the fence | 111: the two above, and a round trip of the role store | 282 (401) | 299 (411) | 323 (428) | Waiting for the last drain. The role store's commit took 95. | No tail of its own. |
| Every partition has answered its held writes | 3 | | | + 209 (457) | Working off the backlog. | East-32 in three of five switchovers to east; the cause was not examined. |
| Each client machine's longest write, from the request to 0.5 s after the end | 149: the promotion, a commit and the way back | 582 (821) | 631 (873) | **690 (1,386)** | Of the median client machine's 4 cores: 18% computing, 20% in the kernel, 9% withheld, 47% idle. | In four of ten, the generator's own delay was the longest stage, also in both waits above 1 s. In four it was an unanswered request or the network, and in two the pause. |

The machines' shares are from the run without role changes. The times at which servers learn of a record are from their logs, whose clocks agree within tens of milliseconds.
The servers report only the last partition of the other phases.

## The runs

| | `39e52b9`, on other machines | `58c0c144`: first gateways, ring | `12d574a4`, ring | `12d574a4` | `12d574a4`, twice the load |
| --- | --- | --- | --- | --- | --- |
| measured, s | 60 | 40 | 40 | 40 | 50 |
| write p50; p99; longest | 63; 3,300; 15,700 | 115; 1,741; 5,149 | 61; 180; 879 | 71; 177; 1,019 | 91; 785; 5,378 |
| bulk; inbound rows/s | 208,000 | 204,000; 100,000 | 204,000; 100,000 | 205,000; 100,000 | 406,000; 200,000 |
| packets/s, median Active server | 61,000 | ~30,000, on one server | 38,000 | 48,000 | 41,000 |
| server CPU per row of any path, µs | 103 | 95 | 86 | 92 | 55 |
| cores of the owner thread: Active; Standby | | 0.44; 0.26 | 0.43; 0.25 | 0.45; 0.28 | 0.52; 0.31 |
| cores of the gateway thread | | 0.51 | 0.42 | 0.43 | 0.56 |
| elections a minute in the Active | 660 | | 1,260 | 1,160 | |
| pause of ten switchovers | 382 to 1,287 | 201 to 374 | | 211 to 340 | |
| the control's p50; p99 | | 47; 92 | | 47; 142 | |
| the control's longest wait in five pauses of 150 | | 263 to 394 | | 259 to 438 | |

The last three columns ran on one set of machines, and the second on another. Only 33 of the control's 40 client machines reported on the former. The ring is `Placement.MAX_RING_SIZE = 1000`.
At twice the load, the generator delayed a write by up to 5,209 ms, and everything else by up to 1,914.

## What went wrong on the way

- **The first count of packets was 122,000 a second.** It came from `/proc/net/snmp`, which includes the TCP connections of the machines' tunnel. The script now sums the server's own sockets.
- **The first run measured the generator.** Its one client thread needed 0.82 cores, a third of its Java samples in the search for a parcel id. One machine fell 87 s behind in the
  switchovers, so that run has no longest wait. The search is cheaper now, and a client machine runs three threads. Together with them it still needs 57 µs a request.

## What stands in the way

1. **The backlog after the promotion.** Half of the client machines wait 582 ms for a pause of 219, so this is no tail. The slowest activation takes 209 ms. The rest is the ordinary wait of a write, plus the round trip to west.
2. **The cost is still mostly fixed.** Twice the rows cost the owner 7 points, the gateway 13 and the Standby's owner 3. The Standby's owner needs 0.28 cores, and nine tenths of that do not follow the rows.
3. **Leaderships flap.** In the whole series, east logged 3,367 transfers for `STARVED` and 3,149 back for `PREFERRED_LEADER`. Whether that lowers or raises the tail needs a run without it.
4. **Scatter costs 10,000 packets/s, 10 ms at p50 and 7% of the CPU,** and gained nothing at p99 in this one pair of runs. It stays, for rebuilds and a failed server's load, which these runs did not test. A narrower one was not tried.
5. **Shorter batch intervals cost packets.** With the ring, they rose from about 30,000 to 38,000, while p50 fell from 115 to 61 ms. The generator and the machines changed too, so that gain is not theirs alone.
