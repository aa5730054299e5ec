# Failure detection and leader placement

## Problem

Each Raft group had its own election timeout of 500 to 900 ms, and nothing else moved a leader off a bad server. A closed socket
still cost a timeout, and a server that answered at least twice a second kept its partitions however slow it was.

## Design

The rules are in [the architecture](../docs/internals/architecture.md#dead-and-slow-servers). The reasons:

- **Probes use the existing 50 ms tick.** They add 20 messages a second per neighbor, and nothing per row or group. Raft's own heartbeats
  and timeouts remain, as the fallback for two failures, a stalled RAFT connection and an Offline cluster. Idle groups therefore still tick.
- **Limits are relative** to the other neighbors and to the observer's own late ticks.
- **A nomination is a pre-vote without a request.** An ordinary pre-vote cannot replace a slow leader, whose next append ends the candidacy.
  Ignoring its appends would let one wrong suspicion remove a follower from the quorum. Both were rejected on paper.
- **The nominee is chosen without comparing logs**, which still grow under a slow leader. If its log is shorter, the nominator campaigns in the
  next term. That costs one more round of votes and cannot split a group of three.

## Measurements

The longest wait of a write in ms. The slice has 3 + 3 servers, 4,000 clients, TLS and the full load. **Each column is one run**, and the runs did not alternate.
"Before" is 484c6f4. Runs 2 (0a11184) and 3 (d6ba874) also have hedged requests and cheaper replication, so they do not isolate the detector.
Run 1 (ed34890) has no hedging. Runs 1 and 2 used other machines, whose hosts withheld up to 5 of a server's 8 cores.

| fault | target | before | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- |
| SIGKILL | 150 | 1,504 | 5,371 | 1,043 | 1,097 |
| its restart | 100 | 582 | 7,810 | 3,984 | 1,105 |
| graceful stop | 100 | 374 | 1,224 | 664 | 102, and 304 two seconds later |
| paused | 400 | 3,032 | 1,338 | 2,874 | 540 |
| cut off | 400 | | | | 616 |
| runs for 100 ms in each 500 | 500 | 6,608 | 4,714 | 471 | 519, and 1,918 three seconds after its end |
| packets delayed by 200 ms | 600 | 1,000, and over 700 throughout | | | 732, then 154 to 315 |
| 5% loss | 300 | 947 | | | 683 |

Nearly all targets are missed on the slice. Seconds without any fault had waits of 50 to 1,040 ms in run 3, and of 4,270 in run 1.
In the simulator, which has no CPU limit, `SlowServerScenarioTest` holds every target but that for loss, which it does not test.
In run 3, a paused and a killed Standby server kept the sampled lag at or below 541 ms; 60 samples were unknown.

The servers' logs of run 3 isolate the detector. Their clocks differ by about 130 ms.

| step | ms |
| --- | --- |
| start of a pause to the suspicion | 90 to 320 |
| SIGKILL to the closed socket | 160 to 290 |
| suspicion to the last election of a successor, logged once per tick | 50 to 100 |

The rest of the wait is spent on the clients, and on the two remaining servers, which get half as much load again together with the backlog.

## The price

Three times the slice's load, with all three Active servers running for 100 ms in each 500 during 10 of the 36 s. One run each.

| commit | client rows/s | leader changes |
| --- | --- | --- |
| 484c6f4 | 119,037 | not logged |
| d6ba874 | 118,130 | one takeover; 43, 21 and 0 leaderships for 14 s, and still 38, 21 and 5 after 38 s |
| 62ff25b | 116,707 | one takeover, undone after 16 s |

The client rate is 2% below the baseline; single runs cannot tell that from noise. The equal slowness caused no takeover. A reconnect storm was not measured.

## Wrong guesses

- **SIGKILL does not close sockets at once.** A test process closed its socket after 2 ms without memory, after 451 ms with 2 GiB and after 940 ms
  with 6 GiB, in small pages on a busy machine. The kernel frees the memory first. The target of 150 ms would need a timeout near 50 ms, below the pauses of healthy servers.
- **A successor is slow because it is the successor.** In run 1, two demotions each followed another one, and put most partitions on one server. The limits now double while
  another neighbor is impaired. Suspending the mean's limit altogether (474fbde) lost too: in run 2 a starved server kept 32 partitions, and a write waited 10 s.
- **An overloaded observer suspects idle servers**, probably because their probes wait in its saturated I/O thread. It kept their leaderships, and so stayed overloaded (d6ba874 above). A suspicion that
  the peer's other neighbors do not share now stops blocking returns after 2 s.
- **A transfer does not always help.** With the third replica dead, every commit and vote needs the slow disk, and a transfer tripled a wait of 300 ms in the simulator.
  A demoted server now keeps a partition that has no responsive majority without it.
- **5% loss is not detected.** The two followers rarely see a late probe within the same 2 s.

## Left open

A failed server's partitions can go only to their other replicas. Those do not pass their own leaderships further along the ring.

## The slice on separate machines, with load shares

**The question.** How long does a write wait when one of three Active servers is killed, paused or stopped, and which step takes the time? One machine has no real sockets to close, and no starved hosts.

3 + 3 servers of 6 cores, 300 clients, all write paths, TLS. Each fault hit each server once. The hosts withheld 2 to 15% of the Active servers' time and up to 29% of a client machine's, and seconds without a fault had waits of 200 to 300 ms.

| `3d81d861`, ms | target | suspected by both followers | elected | longest write |
| --- | --- | --- | --- | --- |
| killed | 250 | 76; 177; 257 | 126; 298; 309 | 302; 595; 666 |
| paused | 400 | 289; 326; 333 | 371; 383; 383 | 640; 498; 594 |
| stopped gracefully | 100 | | 31, in the one examined | 112; 258; 169 in the first second |

**The worst gap was a timeout of 240 ms.** The limit doubles for 10 s after another server was impaired or had a reduced share, which on these hosts is always. That rule protects a successor with long queues, but the tick that sends a probe
does not wait in them. An overdue probe now keeps the limit of 120 ms. In the simulator, a pause 8 s after another one costs under 250 ms instead of 320.

The same run afterwards, on other machines with as much steal:

| `29ae9096`, ms | target | suspected by both followers | elected | longest write |
| --- | --- | --- | --- | --- |
| killed | 250 | 183; 164; 109 | 236; 236; 155 | 588; 410; 269 |
| paused | 400 | 212; 185; 227 | 271; 231; 275 | 304; 308; 448 |
| stopped gracefully | 100 | | | under 100; under 100; 184 |

Ten switchovers had a median of 332 and a worst wait of 421 in the first run, and 345 and 568 in the second. The two worst were towards a server that lost 23% of its time. No write failed or was lost.

**A kill still misses its target.** The sockets close 80 to 180 ms after it. The two remaining servers then need each other for every commit, with half as much load again and the backlog.

| not built | why |
| --- | --- |
| A second process that shares the server's memory, so that a kill closes the sockets before the memory is freed | It would save about 130 ms, and needs `clone` from Java. |
| A timer for the timeout, instead of the tick | It saves 30 ms on average, and makes most stalls of 150 ms a takeover. |

## Why the three targets are missed

**The question.** Which part of each wait can software remove, and does a shorter timeout or an unpaced election help?

The slice on separate machines again, on two sets whose hosts withheld 2 to 8% of the Active servers' time. Set 1 had only 20 s between two faults, so two successors were still warming up after their own restart.
No write failed or was lost. Times are in ms, and an election is logged up to 50 ms late.

| longest write | target | set 1: `762f2bb4` | set 2: `44710f27` | where the time went |
| --- | --- | --- | --- | --- |
| killed | 250 | 254; 756; 293 | 725; 301; 229 | The process needs 76 to 104 to exit, with 6 GiB on huge pages, and its sockets close last. The election takes 30 to 55, the new leader's first entry 25 to 50, and the backlog's commit 40 to 100. The two above 700 had a cold or stalled successor. |
| paused | 400 | 399; 458; 337 | 350; 345; 336; 266; 378; 325 | The suspicion takes 160 to 250, and the rest is as above. |
| stopped gracefully | 100 | under 150; 256; 155 | under 100; under 100; 131 | A transfer is three rounds of messages with an fsync each. The p99 of all writes was 114 and 97, and a quarter of set 2's seconds without a fault had a wait above 100. |

So the pause meets its target in eight of nine, the kill in one of six, and the stop's target is inside these machines' ordinary waits. `762f2bb4` changes nothing on these paths.

One more run on set 2 alternated `81c83e7a` with an experiment: a timeout of 70 ms, and `Urgency.CRITICAL` for 300 ms after four election messages, which ends the loop's sleeps and the followers' applying.
**Its clients' waits are missing,** because the script stopped the servers during the final check. The servers' logs have:

| until the last successor is elected: median (range) | `81c83e7a` | experiment |
| --- | --- | --- |
| paused, six times each | 236 (214 to 262) | 206 (160 to 218) |
| killed, three times each | 164 (141 to 209) | 118 (113 to 165) |
| suspicions without a fault, in 240 s each | 0 | 1 |

| design | verdict |
| --- | --- |
| The timeout of 70 ms | It gains 30 ms on a target that is met, and makes a stall of 70 to 120 ms a takeover. |
| Critical urgency in a takeover | Perhaps 45 ms after a kill, from three samples at a resolution of 50 ms. Not adopted without the clients' waits. **Measure it next:** it is 15 lines in `UrgencyPolicy`. |
| A stopping server passes on one partition at a time | The returns in set 1 do that, and cost their partition 150 to 250 ms, no less than a whole stop. |
