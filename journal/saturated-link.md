# A saturated link made a live cluster look dead

## Problem

On a link of 1 Mbit/s with a backlog, switchovers sometimes gave up with "no server of cluster=west is reachable".

A count of the bytes on the CONTROL lane, by message type, showed heartbeats and progress at 2.3 KB/s, and the load change log
growing past 6 KB within a minute. It holds up to 128 records. A server sent a document again for each heartbeat that showed an older
version, five times a second, on the connection of its own heartbeats. With a share of 10 KB/s, the copies delayed those
heartbeats. The other side then saw old versions too, and answered in the same way.

`SaturatedLinkScenarioTest` reproduces it with 64 loads and 10 KB/s per connection.

## Options

| option | result |
| --- | --- |
| Blame the stall detector, or the stream starving the lane | Wrong guesses: the simulator fails with only the CONTROL lane limited. |
| A switchover waits longer for a server that sends heartbeats | Built first, and removed: the heartbeats were late too. |
| A poll waits up to 4 s for such a server | No cure either. It stays, because queueing can make a round trip exceed a second. |
| Repeat a document only after it has arrived | Ends the feedback, but one copy can delay heartbeats by seconds. |
| That, on a connection of its own | Chosen. |

A ping follows each document, and its response confirms the arrival. Role records stay with the heartbeats: they have 270 bytes,
and a switchover waits for them.
