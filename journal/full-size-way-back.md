# Three more runs at full size, with the control

Each of three sets of machines answered one question. The job is that of [the last runs](full-size-shedding.md), with a few GB per server at most. Each run ran once. No write failed or was lost, and no read was wrong.

1. Did `6f93a86a` double the switchover's wait, or did the hosts? What does the control reach on the same machines, where do the role store's members spend a pause, and what does a backup cost?
2. Do longer intervals in the pause, and hedges through the spare gateway, shorten the wait? Both alternate within one run.
3. What do all changes reach together: in ten switchovers, under one server's faults, and at twice the load?

## Where the time goes, on `f6057243` (set 3)

Ten switchovers, 10 s apart, at the full load. Their rows have the median of the ten, and the worst in parentheses. Times are in ms. A server's steps count from its own receipt of the fence's record.

| phase | limit, and how it was counted | half | 90% | last | up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| One write, without role changes | 7: three round trips of 2 and an fsync. The control needs 47, with its pacing. | typical: 63 | slowest 1%: 206 | 1,053 | Of the median Active server's 6 cores: 20% computing, 27% in the kernel, 1% waiting for the disk, 6% withheld by the host, 43% idle. In the leader, a write waits 11 for its round, 8 for a follower and 2 for its fsync. | Starved hosts: a tenth of the servers lost over 1.8 cores. The control's p99 was 202. |
| From the request to the command's end | 400: three rounds of markers, the first commit and the pause | | | 3,800 (4,800) | Rounds of markers, while writes flow. | Not examined. |
| The fence is committed in a server's partitions | 3: a round trip and an fsync | 15 (28) | 24 (41) | 35 (79) | Waiting for a round, and for followers. | Another server each time. |
| A target server has applied its fences | 38: one way, and a commit | 70 (117) | 84 (164) | 123 (285) | Waiting for the link and for followers. | The same. In three of ten, the slowest drain alone took over 100. |
| A server has the promotion | 110: the above, and a round trip of the role store | 226 (373) | 254 (404) | 258 (410) | Waiting for the last drain, and 80 for the role store. | The other cluster's servers, one way later. |
| A target server has answered its held writes | 125 | 298 (459) | 322 (489) | 362 (520) | Committing the backlog, [oldest first](backlog-order.md). | Mostly another server each time. |
| Each client machine's longest write | 149: the promotion, a commit and the way back | 419 (547) | 460 (564) | **588 (2,205)** | Of the median client machine's 4 cores: 15% computing, 19% in the kernel, 6% withheld, 54% idle. | One client machine, whose host withheld 2.6 of its 4 cores, was last in six of ten. The other 39 had 509 (591). |

## The runs

The hosts differ more than the commits do, so read each column with its steal. CPU per row covers all three paths.

| set and commit | 1: `bda825a6` | 2: `e86c30f2`, with [two experiments](way-back.md) | 3: `f6057243` |
| --- | --- | --- | --- |
| cores withheld from an east server during the switchovers: median; 90% | 0.99; 1.90 | 0.42; 2.03 | 0.54; 1.91 |
| write p50; p99 | 86; 260 | 62; 159 | 63; 206, from 39 client machines |
| the control's, a minute earlier | 57; 159 | 47; 112 | 47; 202 |
| packets/s, median Active server | 32,000 | 34,700 | 33,500 |
| server CPU per row, µs | 102 | 81 | 89 |
| owner thread: Active; Standby | 0.46; 0.26 | 0.41; 0.16 | 0.42; 0.16 |
| switchovers | 10 | 16 | 10 |
| their longest wait: median; worst | 795; 1,236 | 542; 1,131 | 588; 2,205 |
| the same on the median client machine | 610; 1,055 | 445; 626 | 419; 547 |
| the control's longest wait in five pauses of 150, without a second site | 313 to 338 | 271 to 430 | 358 to 2,057 |
| from the request to the end, median, s | 5.8 | 3.9 | 3.8 |

Set 3's generator [takes over overdue requests](generator-cost.md) between its threads, which the earlier ones did not. One of its machines connected 4 s too late for the steady run.

- **`6f93a86a` is no regression.** In set 1, every second client machine ran without it, in the same switchovers. The median machine waited 595 with it and 618 without, and the p99 was 380 and 382.
- **Twice the load**, for 60 s on set 3: 1,200,000 writes/s, and loads and the link kept their rates. p50 77, p99 235, longest 1,627, 35,100 packets/s and 50 µs per row.
- **One server's faults** on set 3, once each: killed 730, paused 692, cut off 844. A graceful stop is not among any machine's ten longest writes, which began at about 380.
  Moments without a fault had waits of up to 700 on nearly all machines, and the starved client machine waited up to 1,786. This run's p99 was 172.
  The same faults on set 2 measured nothing, because the load was started too late.
- **A backup** on set 1 is in [the manual](feature-measurements.md#backup-and-restore).

## What stands in the way

1. **The longest wait of 4,000 clients is that of the most starved of 120 machines.** The changes have brought the median client machine on starved hosts to where it was on quiet ones (419 against 414), but the targets of 400 and 750 are missed.
   No run has compared the two commits on one set of machines, so that gain is not separated from the hosts'. The control, which has no disk, no TLS and no second site, waited up to 2 s on set 3.
2. **The promotion waits for the slowest of 80 servers twice,** for 123 ms against 70 on the median one. A server that stalls during those 100 ms cannot be avoided beforehand.
3. **A write's ordinary 60 ms are added to the pause,** and are mostly pacing, which the limit of 35,000 packets/s needs.
4. **The cost is still mostly [fixed](owner-cost.md):** 81 to 89 µs per row at the full load, and 50 at twice that.

Not run: five minutes at twice the load on this commit, the recovery after four times the load, and a slow disk. Allow 25 s for the clients to connect.
