# Young collections in a switchover's pause

**Problem.** At full size, each server collected about every 5 s, for 21 ms at the median, 43 at 90% and 91 at 99%. That is 16 collections a second in the pair. The fence, the drain and the activation each wait for the slowest of 40 servers,
and the gateways are in the same processes, so several collections fell into every pause.

| option | verdict |
| --- | --- |
| Fence when no server is about to collect | With 80 servers, such a second does not occur. |
| `System.gc()` with `-XX:+ExplicitGCInvokesConcurrent` | It also starts a marking cycle, whose CPU time and remark pause would fall into the switchover. Not built. |
| A concurrent collector | Shenandoah [tripled the wait](switchover-wait.md#at-the-peak) on busy servers. |
| A smaller pause goal | More collections, so each pause still meets some. Not built. |
| **Allocate the rest of the eden space shortly before it is full** | Chosen. |

From the request to the last round of markers, `EarlyCollector` reads the eden space's usage every 100 ms. If the rest lasts under 2 s at the measured rate, a background thread fills it.
That is about 200 MB of untouched arrays. The collections before the fence are at most twice as frequent as usual, and the rounds of markers see them, like any other delay.

A switchover with `--now`, or one whose first rounds are quick within 200 ms, gets no early collection.
