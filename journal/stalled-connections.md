# Stalled connections

## Problem

A server reset its connections to a peer only when the peer's heartbeats stopped. Those have a connection of their own, so
a RAFT or STREAM connection that a firewall had dropped was kept for ever. A proxy that stops the open STREAM connections
of a local pair shows it: the lag was 16 s after 15 s of writes. The client had a second rule, a timeout estimated from the
size of its requests, which took a server's backpressure for a stall. The role store's client had a third, which ended a
session whose queue was merely long.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| `TCP_USER_TIMEOUT` | A proxy acknowledges bytes that it never forwards, and a receiver's backpressure also expires it. |
| A ping on every lane | It queues behind the data, so a slow link looks stalled. |
| Acknowledged byte counts in both directions | Exact, but a write and a read per connection and interval: 4,000 of each on a server. |
| Keepalives only in place of silence | |

The accepting side sends a keepalive if it has read bytes, or has stopped reading on purpose, and has written nothing since.
A client that gets responses therefore never gets one. Any arriving byte counts as progress, and one `StallDetector` judges
the count for servers (3 s), clients, loaders and links (8 s), and role store sessions (5.5 s, counting responses).

## Result

Behind the same proxy, the three STREAM connections were replaced after 2.9 to 3.0 s, and the lag was 0 after 15 s. The
simulator does not send keepalives: it derives the count from the state of the path, and runs the real detector.
