# One evaluation of the status

## Problem

`status` said "writable" with a full disk or a stalled log, and "Failover: can run" with a dead role store member. The health
check passed without a quorum. Across a cut link, the Standby's console showed an outage and a green failover. Each interface
had its own conditions, and each took silence for failure.

## Decision

`PairEvaluation` is a pure function of one server's documents and the reports that reached it. Leaders report a `WriteObstacle`
from the predicate that `Admission` applies to writes, or from `ApplyMonitor`. Silence counts as failure only with evidence:

- A server is down if no responder hears it, and the responders are a majority of its cluster or of the pair.
- A whole Active has stopped if its role store records and the Standby's grantors both show 5.25 s of silence.

Everything else is `unknown`.

## Options

Costs are CPU time at 80 servers and 1,024 partitions, from a loop over synthetic reports on a shared machine, without messages.

| question | rejected | chosen |
| --- | --- | --- |
| source of the health check | A status per poll: 79 reports, a round trip between sites, and 0.51 to 0.85 ms of evaluation. A cached status: its age adds to the pause behind a load balancer. | Heartbeats carry the partitions without an obstacle, in at most 128 bytes. A check takes 0.6 to 0.9 µs. The set ignores the role, so it passes at the promotion. |
| some partitions refuse | 200 is untrue. With 503, one full disk would take all 40 servers out of the load balancer. | 207 |
| a dead role store member | A failover blocker: the command would refuse a failover that can succeed. | The verdict `atRisk` |
| probing members | A TCP connection, which says nothing of a member's quorum. | An idle session from each server to each member |
| metrics and logs | A periodic evaluation on every server. | One per scrape, and one every 5 s for the log while the server sees a symptom |
| one pause figure | The maximum of the stored and the local figure, which differed by server. | The first compare-and-set after the result fixes it |

## Checks

`StatusScenarioTest` injects one to three lasting faults, writes to every partition, and compares every server's verdicts and
health with the results. If a server calls a switchover or a failover ready, it runs that. 800 seeds pass. With the obstacles
ignored, 8 of the first 60 fail.

Seed 56 disproved the assumption that reporting a stall is enough. An idle leader of the Standby has nothing to apply, so its
stall is invisible, and a failover that was `ready` never ended. A leader now passes its partition on after 6 s without
progress, and a stalled follower accepts no leadership.

## Limits

Verdicts trail a fault: 3 s for a stall or a member, and up to 2 s more in the health check. Overload is not a verdict. The
simulated role store has no members, so only unit tests and `StatusCommandTest` cover those.

## Late reports

On a link of 1 Mbit/s with a backlog, two process tests saw a live cluster as unreachable, one of them for three minutes.
Late reports were the wrong guess; see [the cause](saturated-link.md).
