# Waiting for a lease on a clock that can jump

## The problem

A failover, a recovery and `ChangeBarrier` wait until the leases of unreachable servers have expired. They measured that wait, and the ages that
shorten it, on the monotonic clock. With a forward jump of 4 s, all 15 runs of `LeaseWaitScenarioTest` failed: the Standby was promoted while the old
Active had 2.1 to 3.6 s of its lease left, and a cut-off server acted on a catalog or a load whose change had returned.

## Options

| option | result |
| --- | --- |
| Compare with the wall clock | Rejected: a faulty clock source moves both clocks. |
| Use the agreed time | Rejected: one clock can move it by 5 s, and it needs witnesses that a failover may lack. |
| Count timer ticks | Rejected: each tick is late by the length of the queue, so every wait grows under load. |
| Restart the wait after a gap, or count nothing of the gap | Rejected: a server whose ticks are all late would never promote. |
| Count at most 100 ms between two reads | Chosen (`WaitClock`). The 50 ms tick reads it, so it equals the monotonic clock in normal operation. |

One jump of any size adds at most 100 ms, so the wait grew from 5.25 to 5.35 s. A pause of the waiting server now lengthens the wait, since no
server can tell it from a jump. The holder of a lease still uses the monotonic clock, where a forward jump only ends the lease early.

The grantors' heartbeat ages, the renewal age in a server's record and the silence before an automatic failover use the same clock. Neither the
per-row path nor a switchover waits on it.
