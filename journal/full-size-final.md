# The round's last runs at full size

Two sets of machines answer these questions:

1. At what load do the servers break, and what breaks first? Earlier generators ran out of cores at four times the load, so these have 8 and not 4. Is the latency normal 5 s after an overload? What does one server's slow disk cost?
2. What does the round's last code reach: in ten switchovers, in ten minutes of faults, and in five minutes at twice the load?

The job is that of [the earlier runs](full-size-way-back.md), with several GB per server. Each run ran once. No check found a lost write or a wrong read.

## Where the time goes, on `39dbd754` (set 2)

Times are in ms. The switchovers' rows have the median of ten, and the worst in parentheses: first the run three minutes after the start, and then the one 20 minutes later.
A server's steps count from its own receipt of the fence's record.

| phase | limit, and how it was counted | half | 90% | last | up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| One write, in ten minutes with faults | 7: three round trips of 2 and an fsync. The control needs 47, with its pacing. | typical: 61 | slowest 1%: 122 | 1,001 | Of the median Active server's 6 cores: 20% computing, 28% in the kernel, 1% waiting for the disk, 4% withheld, 44% idle. In the leader, a write waits 12 for its round, 9 for a follower and 2 for its fsync. The rest is the pacing of four hops. | Starved hosts: a tenth of the servers lost over 1.4 cores. The control's p99 was 159. |
| From the request to the command's end | 400: three rounds of markers, the first commit and the pause | | | 3,450 (4,810); 2,800 (4,460) | Rounds of markers, while writes flow. | Not examined. |
| The fence is committed in a server's partitions | 3: a round trip and an fsync | 16 (18); 12 (18) | 24 (26); 20 (33) | 32 (57); 30 (67) | Waiting for a round, and for followers. | Mostly another server each time. |
| A target server has applied its fences | 38: one way, and a commit | 64 (75); 55 (63) | 81 (103); 67 (87) | 94 (144); 95 (131) | Waiting for the link and for followers. | The same. The worst was 285 before [moves were kept out of the drain](moves-before-the-fence.md), on other machines. |
| A server has the promotion | 110: the above, and a round trip of the role store | 200 (268); 189 (239) | 232 (306); 218 (262) | 240 (307); 224 (307) | Waiting for the last drain, and 80 for the role store. | The other cluster's servers, one way later. |
| A target server has answered its held writes | 125 | 266 (350); 242 (295) | 295 (388); 260 (337) | 328 (415); 308 (546) | Committing the backlog, oldest first. | A few servers repeatedly, such as west-13, whose threads were the busiest of its cluster in most runs. |
| Each client machine's longest write | 149: the promotion, a commit and the way back | 449 (665); 371 (546) | 474 (729); 398 (575) | **480 (779); 413 (581)** | Of the median client machine's 4 cores: 17% computing, 20% in the kernel, 4% withheld, 51% idle. | Little tail: the last machine is 30 to 40 behind the median one. In six of the twenty, the slowest write's stages show no role change but 350 or more in a gateway or the network. |

The control's longest waits in five pauses of 150, without a second site, were 270, 830, 896, 539 and 308.

## The runs of set 2

| | full, 25 s, cold | full, 10 minutes | twice, 5 minutes | four times | six times |
| --- | --- | --- | --- | --- | --- |
| client writes/s | 585,000 of 39 machines | 600,000 | 1,200,000 | 2,367,000 | 2,897,000 |
| bulk; inbound rows/s | 201,000; 100,000 | 200,000; 100,000 | 401,000; 200,000 | 571,000; 409,000 | 281,000; 514,000 |
| p50; p99 | 64; 183 | 61; 122 | 76; 139 | 113; 13,000 | 2,974; 20,250 |
| failed; not sent | 0; 0 | 0; 0 | 0; 0 | 0; 1.5 million | 8; 9.3 million |
| packets/s, median Active server | 32,400 | 35,300 | 35,200 | 31,100 | 25,100 |
| owner thread: Active; Standby | 0.43; 0.17 | 0.44; 0.18 | 0.54; 0.23 | 0.75; 0.32 | 0.81; 0.37 |
| gateway thread | 0.43 | 0.44 | 0.51 | 0.67 | 0.75 |
| server CPU per row, µs | 106 | 85 | 57 | 41 | 43 |

- Threads and packets are of each run's first minute. One machine connected 2 s too late for the first run.
- **Ten faults:** three kills (one in the Standby), two pauses of 10 s, two cuts of 10 s, two disks at 20 operations/s for 25 s, and one SIGTERM. The cuts cost 610 and 480. A wait of 530 coincided with the Standby's kill.
  The other onsets are not among any machine's ten longest writes, which began at 395 to 466. The longest, **1,001 against a target of 1,000**, came 22 s into east-15's slow disk, while east-40's fsync took 758 and east-20 waited for a quorum.
- At four times the load, 11 generators of 4 cores fell behind. The other 29 machines had a p99 of 284 to 480.
- One server logged Netty's "Event loop shut down?" 28 times. It is the one that got SIGTERM, and the audit saw the same. It was not examined.

## The breaking point, on `44710f27` (set 1, generators of 8 cores)

| offered | client writes/s | bulk and inbound rows/s | p50 | failed |
| --- | --- | --- | --- | --- |
| four times | 1,817,000 | 577,000 | 1,499 | 0 |
| six times | 2,363,000 | 873,000 | 7,225 | 8,311 |
| eight times | 1,904,000 | 988,000 | 15,163 | 148,541 |

- The servers still had 1.5 idle cores. [A few overloaded leaders](overloaded-leaders.md) used up every client's credits. Set 2 has that fix and reached 23 to 30% more, but on other machines, so the gain is not separated from the hosts'.
- **Recovery:** extra generators raised the load to four times for 28 s, and were then stopped by SIGSTOP. From 5 s later, p50 and p99 were 77 and 181, against 72 and 156 before. The stopped generators' own writes timed out.
- **Slow disks:** the onsets cost 449 and 532. One wait of 1,114 came when a leader stalled whose other follower had the slow disk.
- The first run of this set is invalid: its generators were started before the pair existed, and 27 of 40 gave up.

## What stands in the way

1. **The switchover's 413 to 480 are 2.8 to 3.2 times the limit of 149.** The promotion reaches the median server after 190 to 200 instead of 110, because it waits for the slowest of 80 servers twice. The last backlog is answered at 310 to 330, and the way back through a gateway takes another 100 to 150.
2. **A write's ordinary 60 are mostly pacing,** which the limit of 35,000 packets/s needs on this network. [Longer intervals in the pause, and a hedge,](way-back.md) did not shorten the wait.
3. **The owner's cost is mostly [fixed](owner-cost.md),** so a row costs 85 µs at the full load and 41 at four times that.
4. **The limit is one owner and one gateway thread per server,** at about 3.7 million rows/s, with a quarter of the cores idle. More needs several of each.
