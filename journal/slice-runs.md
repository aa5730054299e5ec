# The slice, against 4a102f6

**Problem.** Failure detection, hedged requests, the early commit and the CPU changes were each measured alone. These runs measure their sum, 01db651,
against the release 4a102f6. [Sizing](sizing-runs.md#one-slice-of-the-full-load) has the method and the targets.

All 17 runs are below; none was discarded. None lost or failed a write, or gave a wrong read. Switchovers without faults, steady load and overload ran on one
set of machines, and the injected faults on a second set at the same time. Times are in ms. `a (b)` is the longest wait on the worst client machine, and on the
median one. **Steal** is the most cores that a host withheld from one server in one second.

## Switchovers

In the order of the runs. The first switchover of each run moves the Active away from the clients.

| build | longest write wait in each switchover | writes refused for | longest look-up | steal |
| --- | --- | --- | --- | --- |
| 4a102f6 | 385, 435, 375, 406, 383, 399, 335, 369, 348, 375 | 218 to 288 | 556 (513) | 2.8 |
| 01db651 | 486, 425, 320, 887, 294, 528, 417, 324, 313, 480 | 146 to 229 | 573 (561) | 4.8 |
| 4a102f6 | 3021, 448, 366, 506, 1114, 1083, 439, 7254, 3988, 1492 | 250 to 503 | 5,914 (5,092) | 5.0 |
| 01db651 | 580, 505, 381, 795, 1122, 358, 302, 316, 297, 372 | 135 to 178 | 1,008 (880) | 3.2 |
| 4a102f6 | 7429, 3232, 2247, 395, 414, 525, 956, 424, 378, 519 | 237 to 346 | 6,513 (4,751) | 4.9 |
| 01db651 | 477, 454, 320, 390, 300, 360, 308, 457, 966, 438 | 144 to 247 | 861 (445) | 2.3 |

| of 30 switchovers | 4a102f6 | 01db651 |
| --- | --- | --- |
| median pause | 275 | 170 |
| median of the longest write wait | 437 (413) | 404 (320) |
| median of the longest look-up | 506 (470) | 380 (312) |
| write waits over 1 s | 9 | 1 |
| median time from the request to the end | 1,068 | 1,387 |

- The pause fell by 105 ms, but the worst machine's wait by only 33. **The best single run is 4a102f6's.**
- The waits of several seconds did not recur. The hosts were not equal, however: 4a102f6 had two runs with a steal near 5, and 01db651 one. In that one,
  the starved server lost its leaderships twice, and the longest wait was 887.
- The pause is now a minor part of the wait. A wait of 302 had 131 of `network`, 85 of `role_change`, 33 of `no_response` and 21 of `client_busy`.
  In the first switchover of each run, `client_busy` was 161 to 226: one generator thread runs 500 clients.

## Steady load and overload

One run each, which is too few to separate a small difference from the hosts' noise.

| load | build | writes/s | bulk, inbound rows/s | write p50, p90, p99 | lag p99 | server CPU per row | client CPU per write | leader changes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1× | 4a102f6 | 45,000 | 15,000, 7,500 | 22.2, 32.4, 47.9 | 171 | 120 µs | 77 µs | |
| 1× | 01db651 | 45,000 | 15,000, 7,500 | 17.2, 24.6, 39.4 | 169 | 97 µs | 78 µs | 44, all in the warm-up |
| 4× | 01db651 | 141,500 | 65,400, 30,200 | p50 7,266 | 547 | 46 µs | 58 µs | 132, of which 88 in the warm-up |
| 4× | 4a102f6 | 174,500 | 60,600, 30,000 | p50 1,646 | 614 | 54 µs | 45 µs | 0 |
| 2× | 01db651 | 89,900 | 30,000, 15,000 | 31.7, 57.3, 184 | 272 | 67 µs | 62 µs | 0 |

**Under overload, 01db651 carried 19% fewer client writes.** The host of one Active server withheld 1.7 to 3.0 cores throughout. That server lost its leaderships,
began to get them back within seconds, and lost them again, repeatedly. Two servers therefore handled nearly all client packets. In the run of 4a102f6,
no Active server had a steal above 1.2, so these two runs do not separate the policy from the host. The policy has a visible weakness either way:
a server without leaderships looks healthy, and a demotion at saturation removes capacity that is needed.

## One bad Active server

The longest wait of a write or look-up, from the fault until the leaderships were back. The baseline is one run of 484c6f4, before the speed changes, with default JVM options
in the generators. The figures of 4a102f6 come from other machines and a probe of 400 writes/s, and are only roughly comparable.

| fault | 4a102f6 | baseline | 01db651, run 1 | run 2 |
| --- | --- | --- | --- | --- |
| SIGKILL | 1,152 | 1,509 (1,463) | 1,503 (1,089) | 490 (440) |
| restart | 715 | 584 (577) | 472 (366) | 465 (199) |
| SIGTERM | | 543 (537) | 236 (199) | 477 (207) |
| paused | | 3,032 (2,868) | 373 (353) | 350 (319) |
| partitioned | | | 380 (339) | 611 (476) |
| runs for 100 ms in each 500 | 2,388 | 6,609 (6,468) | 477 (370) | 396 (385) |
| disk at 5 MiB/s | 13,223 | 16,774 (15,130) | 584 (522) | 184 (128) |
| 200 ms of delay | 885 | 1,000 (995) | 342 (317) | 404 (336) |
| 5% packet loss | 341 | 948 (914) | 183 (161) | 232 (212) |

- After the SIGKILL of run 1, new leaders were elected in 0.1 s. The longest wait began a second later, with 965 of `network` on a survivor whose steal was 2.6.
  In run 2 the peers' timeout expired before they saw the connections close, and the elections ended after 0.4 s.
- In both restarts and the second SIGTERM, about 400 of the wait was `client_busy`.
- The disk's 584 came 2 s after the leaderships had moved, with 486 of `network` on a server whose steal was 3.3.
- Packet loss moved no leadership. Every other fault moved all of them.

## Standby servers and the role store

**Standby.** The faults were 12 s or more apart, so some began before the previous server had its leaderships back. Pause, partition, duty cycle, delay, loss and disk gave
waits of 52 to 120. SIGKILL gave 514 (156), the restart 1,996 (210), and SIGTERM 191 (53). The lag reached 3,174; the report does not say during which fault.

Wrong guess: a Standby server's failure cannot delay a write. Between the SIGKILL and the end of the restart, each client machine used 0.5 to 1.4 more cores, and
one generator saturated: 1,898 of the 1,996 was `client_busy`. Reconnecting 1,000 clients is the likely cause, but is not proven. The only profile is from the reconnect
storm, where `ServerConnection.connect` had 2.6% of the client threads' samples over 72 s.

**Role store.** Eight kinds of fault, most on its leader, caused four elections there. Waits were at most 113, except for 258, 191 and 753. Those coincided with a
partition, a pause and a SIGKILL of a member, and also with a steal of 3.0 to 4.2 on the Active server that the slow writes name. The echo control reached 548.

## Switchovers with a bad server

One run, with a switchover every 10 s. All completed. Other servers had a steal of up to 4.7 and were demoted too, so a cluster often had two bad servers of three.
The echo control had a p99 of 421 to 999, and a maximum of 2,623.

| fault | writes refused for | longest wait until the next fault |
| --- | --- | --- |
| duty cycle on a server of the old Active, in each direction | 420; 390 | 1,023 (828); 6,636 (4,799) |
| duty cycle on a server of the new Active, in each direction | 172; 117 | 4,117 (2,728); 3,633 (3,024) |
| SIGKILL on the old Active, when that server logs the fence | 344 | 1,034 (635) |
| none, while that server restarts | 148 | 475 (346) |
| a pause of 3 s on the new Active, at the fence | 546 | 3,889 (3,114) |
| SIGKILL on the new Active, at the fence | 761 | 1,999 (1,817) |

The waits of several seconds were `network` or `no_response` on servers without an injected fault. Four servers retransmitted 24,000 to 35,000 segments each. During the
6,636, one server led 61 or more of the 64 partitions, which probably exceeds [its packet limit](sizing-runs.md#the-machines-packet-limit).

## Reconnect storm

All Active servers were killed, and started 1 s later. All partitions had leaders 10.7 s after the kill, and the backlog was gone after 20 s. The longest wait was
17,816 (17,525), with 8,262 of `client_busy`. The only later leader changes were 22 transfers to the server that started last. 4a102f6 was not run.

## Earlier runs without TLS

These used an earlier build, other machines, and three client machines.

| clients | write p50 | p99 | longest wait | packets/s per server | tunnel thread: mean, busiest | cores withheld per server |
| --- | --- | --- | --- | --- | --- | --- |
| 3,996 | 14.7 ms | 39.8 ms | 77 ms | 57,000 | 61%, 66% | 0.5 |
| 300 | 11.0 ms | 23.1 ms | 51 ms | 50,000 | 65%, 72% | 0.1 |
| 12 | 10.4 ms | 20.5 ms | 86 ms | 29,000 | 57%, 65% | 0.1 |

Requests that share a client also share packets, so use one client per process.
The first run also had less CPU, so the number of clients may not explain the whole difference.

| event, with 3,996 clients | writes refused for, ms | longest write wait, ms |
| --- | --- | --- |
| four switchovers, alternating | 196, 211, 185, 183 | 351, 435, 285, 365 |
| a forced failover, 3 s after the Active was paused | | 7,496, from the pause |
| the old Active's return, and its `rejoin` of 10 s | | 815 |

Each partition had about 28,000 [cursors](../docs/sizing.md#producers) during the failover.

## Gateways' commit against the release, on one machine

Three alternating runs each, with 300 clients. The switchovers had 18 cores, and the other rows 14 at the same time. The first run of each commit had the most steal.

| | `39e52b9` | `6f61857` |
| --- | --- | --- |
| ten switchovers: median of the longest write wait, ms | 304, 305, 267 | 253, 286, 256 |
| the worst of them | 591, 406, 461 | 478, 585, 370 |
| their median fence; activation, ms | 20, 15, 17; 54, 48, 51 | 12, 10, 9; 42, 46, 36 |
| without switchovers, 15 s: server CPU per row, µs | 95, 90, 87 | 81, 82, 79 |
| write p50; p99, ms | 27, 10, 13; 117, 32, 70 | 15, 11, 11; 62, 25, 23 |
| `bench --rate max --concurrency 1`: write p50, ms | 1.9, 1.6, 1.3 | 1.5, 1.4, 1.4 |
| `--concurrency 256`: writes/s | 43,000, 56,000, 60,000 | 54,000, 62,000, 63,000 |
