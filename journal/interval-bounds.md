# Two bounds on the batch interval

[The interval](batch-interval.md) followed only the share of the time for which the owner is busy. That was wrong at both ends of a small pair's load.

## A lightly loaded pair ran a round for nearly every request

**Problem.** A pair of single servers with 2,000 writes and 3,000 look-ups a second used [35% more CPU than `39e52b9`](packed-runs.md#a-small-pair). That release had rounds of 4 ms from 3,000 requests a second on.
The cubic rule gave an owner that is 17% busy 0.3 ms, so the owner and the log's thread woke about twice as often.

`local up --servers 1`, and `bench --preload 300000 --rate 2000 --read-rate 3000 --bulk-rate 0 --inbound-rate 0 --warmup 30s --duration 12s`, on four cores of a busy machine. One run each.

| | the Active's CPU, ms/s | its owner: ms/s; wake-ups/s | its log's thread | write p50; look-up p50, ms |
| --- | --- | --- | --- | --- |
| `39e52b9` | 439 | 110; 865 | 43; 1,014 | 5.7; 5.5 |
| the cubic rule alone | 553 | 171; 1,832 | 68; 1,576 | 5.3; 3.7 |
| at least 3 ms | 437 | 112; 957 | 47; 1,129 | 5.2; 4.6 |
| **at least 4 ms** | 375 | 95; 788 | 37; 945 | 5.8; 5.1 |

**Decision.** The interval is at least 4 ms from 3,000 messages a second on, and that bound falls to 0 at half of the rate. It counts messages and not the busy share, because a lone writer can keep an owner 10% busy,
and must not wait. `PacingTrials` still ends it for callers that wait for each answer. **The price is the look-ups' gain of 1.5 ms**, which had come from the same cause.

Both builds then ran at the same time on the same four cores, so that they had the same noise:

| server CPU per written row, µs | `39e52b9` | now |
| --- | --- | --- |
| after 110 s of load | 302, 225, 233 | 261, 208, 203 |
| after 60 s | 303, 325, 279 | 308, 377, 320 |

The threads that outlived the earlier measurement took 8 to 17% less than the release's too. The rest belongs to threads that ended during it, which the Standby's [warm-up](first-switchover.md) has. It runs once per start.

## A busy pair waited between full rounds

**Problem.** With 3,200 requests in flight on three servers, partial writes stayed near 130,000 a second at a median of 21 to 26 ms, while the owners were only 66 to 78% busy. That is 3,200 requests per 24 ms, the longest interval.
In other phases, in which the trials had presumably ended the pacing, the median was 16 to 18 ms, the owners were 81 to 94% busy, and the rate reached 182,000. A round had over 1,000 requests, so its fixed cost was already small.

The trials often miss this case. A likely reason, which was not traced: a window of 50 ms holds only two or three such rounds, and one server's trial changes only a third of the callers' waits.

**Wrong guess.** The profile had no large item, so the cost of an update was taken for the limit. [Cutting it by 8%](conditional-writes.md#a-cheaper-index) barely changed the ratio to plain writes.

**Decision.** The cubic rule waits no longer than it takes to collect 128 messages for the server and for each of its neighbors, because the fixed cost of a round follows the neighbors.

| server | messages/s | that bound, by calculation |
| --- | --- | --- |
| one of three, at the highest rate of plain writes | 95,000 | 4 ms |
| one of three, on the slice | 18,000 | 21 ms |
| one of 40, at four times the full load | 70,000 | 24 ms, so it has no effect |

**Its own gain is not established.** On 32 cores, plain and partial writes had medians of 235,000 and 140,000 a second without the bound, and 264,000 and 152,000 with it. But those were different machines and commits, and the ranges overlap.
On four saturated cores with one server, two alternating runs each showed no difference above the noise: 146,000 to 180,000 plain writes with it, and 127,000 to 214,000 without.

Longer trial windows were not built: an open loop pays for each trial with a window of small batches, and most on a starved server.
