# The role store's client and members

## Problem

The core needs a client that never blocks the owner thread, answers within a bounded time on a silent link, never
repeats a transaction whose reply was lost, and uses the member in its own site.

## Curator or the plain client

The plan was Curator. Its main services are retries and one session that roams over all members, and both would have
to be turned off. It was therefore not tried. ZooKeeper's asynchronous client is used directly, with one session per
member. No session holds an ephemeral node, so a failed one is discarded, and candidates on several members can be
dialed at the same time. A roaming session sleeps a random time of up to 1 s before each attempt.

A new session loses ZooKeeper's guarantee that reads never go back. Its first request is therefore the creation of
the root node, which passes through the quorum even when it is refused.

## Facts checked in ZooKeeper 3.9.6

- A `multi` of only checks gets a zxid and a transaction in `PrepRequestProcessor`, and so does a failed one. In
  `isolatedLeaderCannotConfirmCheck`, a leader that is cut off cannot answer it.
- A check of version -1 matches every version. The store's version 0, "absent", would have mapped to it.
- In an election, a member calls a peer back at the address that the peer announced. Putting proxy addresses in the
  configuration is therefore not enough, and a simulated cut would have leaked. `MappedQuorumPeer` maps that call too.

## Paths

Nested nodes would need their parents created first: a second request, or a placeholder whose version differs from a
document's. All documents are children of the root instead, with `:` for `/`. The cost is that a new session lists
every document's name, including the history of role changes.

## Recovery times

One run of each on a local pair with 70 ms between sites, read from the logs.

| fault | the members have a leader | a server is connected |
| --- | --- | --- |
| `kill -9` of the leader | 0.6 s | 1.0 s |
| silent cut of the leader's site | 4.5-6 s; 1.5 s with [a follower's limit of 1 s](leases-and-failover.md) | 5-6 s; 1.9 s |
| SIGSTOP of the server's own member | not lost | 3.3 s, to another site; back 0.6 s after SIGCONT |

Among members with equal data the highest id wins. On a new ensemble the others wait 0.5 s so that it takes part.
Leadership is not moved back later, because that election could fall into a switchover's pause.
