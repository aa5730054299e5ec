# One connection per pair of servers

**Problem.** Each server dialed its own connections, and sent on them in one direction only. Linux delays an acknowledgement only on a socket that also sends,
so each message caused a bare one: about 4,000 of an Active server's 33,700 packets a second at full size, and 5.6% of the Standby owner's samples.

## Design

Two servers share one RAFT and one CONTROL connection. The lower id dials and offers it in its `Hello`. The higher id answers with its own `Hello`, and dials only while it has no offer.
`PeerSessions` checks both `Hello`s and all later messages, and a dialed connection gets its caller from the certificate, as an accepted one does.

| alternative | why not |
| --- | --- |
| Only the lower id ever dials. | The higher one could not reach a peer that has nothing to send, or that cannot dial it. |
| Whoever dials first offers. | When both dial, one must close a connection on which the other sends, and that looks like a dead server. |
| Sharing STREAM and the documents' connection too | Their data flows in one direction. |

A change of connection can reorder messages, as a reconnect always could. Both ends detect a stall, because the peer's own messages now hide one of the other direction from the dialer.

## Gain

| bare acknowledgements per data segment, 3 + 3 servers | before, by the kernel's rule | measured with `ss` |
| --- | --- | --- |
| RAFT on the Active; on the Standby | 1 | 0.3; 0.4 to 0.5 |
| CONTROL between neighbors, with a probe every 50 ms | 1 | 0.4 to 0.6 |
| CONTROL between the clusters, with a heartbeat every 200 ms | 1 | 0.7 to 1.1 |

An acknowledgement waits 40 ms for a message, so distant servers gain little. At full size, the median Standby server's packets fell from 6,700 to 4,300 a second, together with [its longer cycle](owner-cost.md#the-poll-cycle).
The Active's did not fall: 34,700, against 32,000 and 33,700 in earlier runs on other hosts. Most of them belong to gateways, which changed too. **The CPU gain of this change alone was not measured.**
