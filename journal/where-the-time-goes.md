# Where the time goes at full size

This is the table from before gateways. [The later one](full-size-gateways.md) has the same job.

**The job.** Commit `8c46db7` on 131 virtual machines: 40 + 40 servers of 6 cores with 1,024 partitions, a third cluster of 4, three role store members,
4,000 clients on 40 machines of 4 cores, and 4 machines for loads and the link. TLS, default settings, 70 ms between sites. The full load is 600,000 single-row writes,
200,000 bulk rows, 100,000 inbound rows and 60,000 look-ups a second; [sizing](sizing-runs.md#40--40-servers-and-4000-clients) has the commands.
**The load and the machine count are full size. The data is not:** each run began with empty tables, and the largest wrote 178 million rows, about 36 GB of the 30 TB.

Each kind of run ran once: 60 s without role changes, and 200 s with a switchover every 20 s. Of its ten switchovers, one did not start, and one
fenced after the load had ended. Switchover rows are the median of the other eight, with the worst in parentheses.

| phase | limit, and how it was counted | half | 90% | last | up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| One write, without role changes | 5 ms: two round trips of 2 ms and an fsync. At this request rate, an echo needs 15 ms for one round trip, and 56 ms at p99. | typical: 63 ms | slowest 1%: 3.3 s | 15.7 s | Of the median Active server's 6 cores: 23% computing, 34% in the kernel and the network's tunnel, 1% waiting for the disk, 2% withheld by the host, 38% idle. Inside it, a write waits 29 ms for a follower, 5 ms for the owner thread and 0.1 ms for its fsync. | More work, and so a saturated tunnel. The four servers with a third of the slow writes had 88,000 packets/s and a tunnel thread at 94%; the others 63,000 and 78%. |
| Catch-up and pause, from the request to the command's end | 0.4 s: three rounds of markers, the first commit and the pause | | | 12.8 s (18.8) | Waiting for the lag to settle, while client writes flow. The worst partition's lag was 0.6 s at the median. | The same tunnels. One switchover did not start, because 40 partitions showed no leader with a quorum. |
| The 40 old Active servers learn of the fence | 35 ms: one way between sites | 54 ms (65) | 73 ms (84) | 93 ms (137) | Waiting for the role store's notification. | A slower machine in most: the host withheld 0.7 to 2.7 cores from the last one in six of eight. |
| The fence is committed in all partitions | 3 ms: one round trip and an fsync | | | 435 ms (1,098) | Waiting for followers. | One server, another each time. |
| The Standby has applied every fence | 38 ms: one way, and a commit | | | + 116 ms (308) | Waiting for the link and for followers. | In five of eight, the counterpart of the server that fenced last, or of its neighbor. |
| The 40 new Active servers learn of the promotion, from the fence | 111 ms: the two above, and one round trip of the role store | 759 ms (1,312) | 779 ms (1,340) | 810 ms (1,389) | Waiting for the last partition's fence and drain. The role store's commit took 104 ms. | No tail of its own: 31 ms. |
| The 40 client machines have every write that was due in the pause or the next 0.5 s | 149 ms: the above, a commit and the way back | 3.4 s (6.7) | 4.0 s (7.3) | 4.8 s (8.6) | Of the median client machine's 4 cores, over the run: 36% computing, 35% in the kernel and the tunnel, 8% withheld, 21% idle. The servers needed 787 ms for the writes that they held. | Retransmissions, 380 a second on each client machine. Such writes wait as long without a switchover. |

**The machines mostly wait, for one thread.** Every packet passes a user-space tunnel with one thread, which [saturates at 85,000 packets/s](sizing-runs.md#the-machines-packet-limit).
Of the writes above 100 ms, 74% spent most of their time between the client and the server, 17% waiting for a follower, 5% in the generator and 4% for the owner thread.
A server's count of slow writes correlates with its retransmissions (0.87) and its tunnel's load (0.78), and not with the cores that its host withheld (0.07).

## Less and more load

| load | write p50, p99, longest | pause | longest write in a switchover | failed writes | elections a minute | tunnel of the median and the busiest Active server |
| --- | --- | --- | --- | --- | --- | --- |
| 50%, four switchovers | 82 ms, 0.29 s, 1.5 s | 208 to 274 ms | 0.5 to 1.1 s | 0 | 660 in both clusters | |
| 100% | 63 ms, 3.3 s, 15.7 s | | | 0 | 660 | 79%, 96% |
| 100%, ten switchovers | 139 ms, 5.1 s, 27 s | 382 to 1,287 ms | 5.3 to 25 s | 0 | 1,490 in both clusters | |
| 150% | 946 ms, 10.7 s, 36 s | | | 473 | 1,030 | 90%, 98% |

An election is that of one partition, and includes transfers. While west is Active, a write includes 70 ms between the sites. The "longest write in a switchover" includes its catch-up.
At 150%, the pair saved 882,000 of 900,000 client writes a second, and loads yielded to 38,000 rows/s. The generators were saturated too: 70% of the slow writes waited longest in them.
`status` was clean 15 s after that run. **None of the 398 million checked writes of the four runs was lost, and no read was wrong.**

## What stands in the way

The aim is twice the limit. The pause is at 2.0 times its limit with half the load, and at 6.5 with all of it. The typical write is at 13 times its limit, and at twice what two echo round trips take.
Nothing was changed for speed. In the order of the evidence:

1. **Packets per server.** The echo needs 54,000 packets/s for the client requests alone, and replication brings the median server to 61,000. That leaves no room for a hot parcel, which adds
   3,000 requests a second, or for a neighbor's 25 leaderships. Fewer client connections per server, such as one relay per client machine, would remove most packets. It is not built.
2. **Leaderships move to saturated neighbors, and back.** In one minute without a fault, 18 takeovers and 6 demotions were followed by 199 transfers back. Whether that helps or harms here is
   still not measured; it needs a run without the detector. [The ring](full-size.md#what-the-detector-cannot-hide) gives a server's whole load to two others.
3. **The pause waits for the slowest of 1,024 commits**, so it inherits the tail of the first two.

**Wrong guess.** [The earlier runs](full-size.md) blamed the hosts as much as the tunnel, because an echo beside the load had a p99 of 2.7 s too. That echo shared the tunnels that BatonDB had saturated. Alone, at the
same request rate, its p99 is 56 ms. The hosts withheld 26 of the servers' 480 cores this time, against 34 to 44, and not from the servers with the slow writes.

## Method

- Each machine sampled `/proc/stat`, its network and disk counters and the tunnel thread's CPU time every 2 s, and each server its metrics every 10 s. The times inside a server are the means of
  `baton_write_stage_seconds`, which records the oldest write of each response.
- The times at which servers learn of a record are from their logs, counted from the first server of either cluster that had the fence. The clocks agree within tens of milliseconds, which is also the error of those two rows.
  The servers report only the last partition of the fence and of the drain, so those rows have no distribution.
- The client machines' times are each worker's `maxMicrosBySlot`. The echo ran alone, with its processes started 0.7 s apart; started together, their 160,000 handshakes failed.
- The machines' shares are averages over the whole measurement, not over each phase, which is shorter than a sample.
