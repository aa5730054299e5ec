# The agreed clock

## Problem

In 4a102f6 a leader took versions and the stream time from its wall clock, and neither goes back. One server that ran 8 hours
ahead for 20 s made 15 of 40 new rows with a TTL of an hour unreadable, let inbound rows lose to older writes, got loads
refused and retries applied twice. `status` was healthy.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Halt a server that is far from its peers | It acts on the wrong time until the next heartbeat, and a cluster that steps together is not caught. |
| Limit how fast the stream time may advance | After a long downtime, expiry would be late for as long. |
| The median of the cluster's wall clocks | A cluster usually has one NTP source, which is again a single clock. |
| **Run on the monotonic clock, and step only if two sites agree** | Chosen. A step moves nothing by itself, and reading the time stays one clock call and an addition. |

At a cold start with sites that disagree, the witness nearest to the stored streams wins: a time too far ahead destroys rows,
and one behind only delays expiry. Reclaiming cannot be undone, so it alone needs a confirmed time.

## Measured

One run of `baton local up` on a shared 32-core machine, with libfaketime on the wall clock only. One sequential HTTP writer
alternated between the pair and the third cluster. Each fault lasted 7 to 20 s. A cluster's fault included its role store member.

| fault | longest write | largest version error | `status` |
| --- | --- | --- | --- |
| east-1 starts at +8 h | 0.08 s | under 1 ms | names east-1, which leads nothing |
| east-1 steps by +45 days | 0.21 s | under 1 ms | the same |
| east-1 steps by -8 h | 0.01 s | under 1 ms | the same |
| east restarts at +45 days | 1.57 s, with its elections | 49 ms | names east |
| east steps by +8 h, then by -8 h | 0.35 s, 0.02 s | under 1 ms | names east |
| the third cluster restarts at +8 h, then steps by +45 days | 0.34 s, 0.19 s | 89 ms | names it |

After each, 40 of 40 new rows with a TTL of an hour and 40 of 40 old ones with 30 days were readable, 10 of 10 inbound rows and
50 of 50 loaded rows replaced older writes, a retry was not applied again, and stale reads reported 47 to 776 ms. Clients at
+45 days and -8 h wrote and loaded with true versions.

With the mutation `trust-wall-clock`, 17 of the first 30 seeds of the `CLOCK` accident fail on a stream time in the future.

## What failed

- The limit of 5 s for inbound versions was written but had no caller, and the old limit of 10 minutes still held. No scenario
  noticed, because a source now keeps its target's time. The unit test of `Admission` does. The limit applies only to a version
  that would raise the partition's clock, so a loss replay is not refused after the time has stepped back.
- The test of a stalled link stepped the source's clocks, which no longer has an effect. It now needs `accept-time`.
- The first 600 seeds of the `CLOCK` accident found two defects. A server that had just started with a slow clock refused a load
  for good, before it had an agreed time. And servers with empty disks and no majority each had a vote against the role store's
  one, and took a time 9 hours ahead; a site now has one vote.

## Two provisional times

A server adopts the time of its own cluster before one of equal rank in the other. So two clusters that had each started without the other kept two provisional times for as long as one site's
clocks were wrong. A Standby that was behind served no stale read, and uploaded no base copy. The simulator's seed 9604593 showed it only as a backup without a restorable time.

| option | result |
| --- | --- |
| The Active begins the backup's chain | Not built. A base copy needs the Standby to have confirmed the head, which it rarely has under load, and stale reads would stay refused. |
| The Standby adopts the Active's time | Not built. One fast site could then hide rows in both clusters. |
| Choose again, as at a cold start with both sites | Chosen, if the server's streams, the other site and the role store are all over 5 s ahead. A restart of that cluster would take the same time, so the rule adds no risk. |

**Wrong guess:** The erased disks and `recover --allow-empty` were suspected. They only removed the stream time at the start, and left the gap.

**What remains:** If the cluster that is behind is the Active, its streams support it, and the two times last until the clocks are corrected. `status` names the site.
