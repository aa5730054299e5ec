# Young collections in a switchover's pause

**Problem.** At full size, the 80 servers made 4 to 5 young collections a second, of 21 ms at the median, 43 at 90% and 91 at 99%. The fence, the drain and the activation each wait for the slowest of 40 servers,
and the gateways are in the same processes, so one collection fell into the average pause.

| option | verdict |
| --- | --- |
| Fence when no server is about to collect | With 80 servers, one second in a hundred is free of them. |
| `System.gc()` with `-XX:+ExplicitGCInvokesConcurrent` | It also starts a marking cycle, whose CPU time and remark pause would fall into the switchover. Not built. |
| A concurrent collector | Shenandoah [tripled the wait](switchover-wait.md#at-the-peak) on busy servers. |
| A smaller pause goal | More collections, so each pause still meets some. Not built. |
| **Allocate the rest of the eden space shortly before it is full** | Chosen. |

From the request to the last round of markers, `EarlyCollector` reads the eden space's usage every 100 ms. If the rest lasts under 2 s at the measured rate, a background thread fills it.
That is at most 2 s of the server's allocations. The collections before the fence are at most twice as frequent as usual, and the rounds of markers see them, like any other delay.

A switchover with `--now`, or one whose first rounds are quick within 200 ms, gets no early collection.

## Result

Full size, from the servers' logs of collections. One run each, on different machines.

| | `bda825a6` | `e86c30f2` |
| --- | --- | --- |
| collections between the fence and 100 ms after the promotion | 10 in 10 switchovers, 223 ms in all | **0 in 16** |
| collections a second: 5 s before the fence; in the last 2 s | 5.4; 4.3 | 4.2; 5.9 |

So it saves at most 22 ms per switchover, which the longest wait of these runs cannot resolve.

**Wrong guess.** The first estimate was 16 collections a second, from the logs' whole length. Most of them were at the start.
