# Leaderships that move just before the fence

**Problem.** [At full size](full-size-way-back.md), the last server of the target had its fences after 123 ms, and all had the promotion only after 226 to 258. The guess was that the role store,
or the way from the controller to the servers, wasted time. **That was wrong.** The table's times count from each server's own receipt of the fence, so they do not add up.

## The same ten switchovers on one clock

The target's servers get the promotion within 3 ms of each other, which gives their clocks' offsets. The two directions give the offset between the clusters. Times are in ms, as the median of ten and the range.

| step | limit | time | what decides it |
| --- | --- | --- | --- |
| from the fence's record to the median server's drain | 38 | 69 (56 to 78) | two commits and the link |
| from that to the last drain | 0 | 53 (22 to 210) | one stalled server, or in two cases a moved leadership |
| from that to the start of the commit | 1 | 5 (1 to 11) | the notice, and encoding the watermarks |
| the commit, until the median target server has the record | 70 | 86 (81 to 124) | one round trip and two members' fsyncs |
| its copy is saved: median server; last | 1 | 4; 20 | |
| the first slice of held writes is applied: median server; last | 3 | 22; 67 | a commit under the backlog; the last one was another server each time |

So the role store and the promotion's way have about 20 ms to give, in small pieces. The source's servers get the promotion 33 ms later, which delays nothing, because the target's leaders push it with their responses.

**Both drains of 285 ms followed a transfer in the old Active,** 16 and 250 ms before the fence's record arrived. The clients' median machine waited about 540 ms in those two, and about 410 in most others.

| cause | change | its own gain, in `FenceTimingScenarioTest` |
| --- | --- | --- |
| An impaired controller still acts, so two sent rounds of markers. One's early round closed the pause window that the other's last round had opened. | Each controller closes only its own window. | Two of 24 runs had a transfer 10 and 30 ms before the fence. Now the closest is 494 ms. |
| The last round could lack a sixteenth of its markers, which are those of moving leaderships. One server of 40 has less than that. | That round is repeated, with the window open. | The fence follows a transfer by at least two rounds instead of one. |
| Stream connections were dialed on first use. A new leader needed two round trips for TCP and TLS, and then resent up to 235 ms of records in slow start. | Each server keeps one to every replica of its partitions in the other cluster: about 13, with two keepalives a second each. | A takeover dials nothing. The simulator has no handshake, so the 140 ms are calculated. |

These remove an outlier of about 190 ms from one switchover in five. **They cannot bring the median to 400.** Without the two, the median client machine would wait about 410 ms instead of 419, by calculation.
With two of eight servers starved on one machine, one run each showed no difference in the median: 332 ms before, 358 after.

## Not built

| design | why |
| --- | --- |
| Faster compression of the watermarks, or one drain notice per server | They are parts of the 5 ms and of the 16 above the round trip. |
| Commit the promotion when the source's fences are committed, and let each partition activate after its own drain | It would overlap the role store's round trip with the drain, and gain about 70 ms. A switchover could then no longer roll back when the link fails during the drain. |
| A follower reports the drain for a stalled leader | The activation needs that leader too. |

## Next

- The remaining 53 + 45 ms between the median and the last server are stalls that begin during the pause. Only leaders that need no particular server would avoid them.
- After the rounds' timeout of 2.5 s, the fence still follows no complete round.
- Repeat the switchover from 40 s of lag on a quiet machine. Three runs of `39dbd754` at 4% of the peak, on six contended cores, ended 52 to 62 s after the heal without a failed write.
  They refused writes for 156 to 388 ms, and the one whose wait is known had 475 ms, with the clients on the capped link. They neither confirm nor refute the 300 ms.

**From 40 s of lag,** one run on `39dbd754` (`TLS=1 HEADROOM=150 benchmarks/main-job lag 23 --duration 110s`) ended 46 s after the link was healed, but a write waited 641 ms, against a target of 300.
The host withheld 1,608 s of CPU time while 2,348 were used, and seconds without a switchover had waits of up to 322 ms, so the run does not separate the host from the code.
