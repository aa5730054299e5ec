# Requests that do not wait for one connection

## Problem

A producer had one route to a partition: its own connection to the leader.

- At full size that connection carries four requests a second, so TCP repairs a loss only by a timeout of 200 ms, which doubles.
- A restarted server could lead before its clients had reconnected.
- Each election was pushed at once to all 4,000 clients, once per loop iteration in which a partition was won.
- One server per cluster pushed a client's role record.

## Design

| part | rule |
| --- | --- |
| relay | A follower forwards a request once, on a client connection of its own, and returns the response. |
| hedge | A request is duplicated through a follower after the connection's minimum latency plus four times the median excess, at least 25 ms. |
| budget | A response earns 2% of a hedge, up to 16 hedges. A hedge that wins is refunded. A follower has at most 256 in flight per leader. |
| bypass | If a hedge wins and the direct connection has been silent since, all its requests are relayed until its next message. So are those of a closed connection. |
| leaders | Every replica tells the clients that it has refused, or that have hedged, at once. The others learn with their next response, or from a paced push. |
| roles | A new record accompanies any response. |

## Options that were not built

| option | why not |
| --- | --- |
| Forward on the Raft connection | It bypasses the inbox, so under overload a duplicate would overtake its original, win and be refunded. |
| Hold a request during an election | The push to the refused client arrives at the same moment, and needs no memory or order on the server. |
| A delay from p95 | One slow server of three is a third of the samples. |
| Batching by time in the client | By calculation, a client has 0.15 rows a second per partition, so there is nothing to combine. A full window is combined already. |
| Traffic that keeps the Standby's congestion windows open | By calculation, a client sends a server under 1 KiB during a pause; the initial window is 14 KiB. |

## Results

In the simulator (`HedgeScenarioTest`), the longest wait over three seeds:

| fault | ms |
| --- | --- |
| the client's path to a leader is blocked for 15 s | 27 to 30 |
| a restarted server leads, and the client cannot connect to it | 7 to 8 |
| a switchover; with the path to any one Active server blocked | 146 to 160; 147 to 167 |
| a switchover with the path to a target's server blocked | 281 to 286 |

With every disk slowed by 100 ms, 13 of 2,000 requests were hedged.

On the slice, one run per cell, as the longest wait of a write on the worst client machine, and in brackets on the median one if that is far lower.
The runs include the failure detector and other changes, so they do not give this change's own gain. Hosts withheld up to 3.8 of a server's
8 cores, and seconds without a fault often exceeded 100 ms.

| fault | target | 484c6f4 | first version | with rare dials | 82f06d0, on other hosts |
| --- | --- | --- | --- | --- | --- |
| SIGKILL | 150 | 1,504 | 1,111 (370) | 757 | 543; 748 for a second server |
| restart | 100 | 583 | 1,131 (150) | 1,318, on another server | 166 |
| graceful stop | 100 | | 626 (83) | | |
| paused | 400 | | 719 | | 477 |
| 5% loss | 300 | | 598 (161); 304 in one second on most machines | | |
| packets delayed by 200 ms | 600 | | 880 | | |

Every target is missed on the worst machine. After a kill, `client_busy` is 110 to 420 ms of the longest wait in the last two runs.
Each generator holds 1,000 clients on a few threads, which all lose a TLS connection at once. Cold code was a wrong guess: a second kill
was no faster. The rest, mostly `connection` and `network` on a surviving server, is not explained.

At four times the slice's load, where the generators saturate, one run each: 155,600 client writes a second before the change and 161,400
with it, at a median of 2.2 and 4.0 s and a longest wait of 11.5 and 9.2 s. About 4% of the requests were relayed. The hedge timer and its
bookkeeping take 2 to 3% of the client's threads. The library's own code is about 28% of them, and the kernel, TLS and Netty most of the rest.

## What failed

**Dialing a dead server.** The first version kept the reconnect backoff from 100 ms. After a kill, the client machines went from 1.8 to
3.5 cores. A client whose other connections to the cluster are open now waits 1 to 2 s; they then went from 1.7 to about 2.7.

**Two hedges per request.** At full size, on hosts so starved that the echo control had a p99 of 2.7 s, writes waited 9 s on one connection.
Its server was the leader for most of that time, and one follower was starved too. The wait matches the stall timeout, which was the only
way out once both hedges had failed or lacked credit. Hedges now repeat every 500 ms, with a reserve of credit. A unit test waited
9.2 s before that change; that it explains those runs is an inference.

**A backoff per partition.** With one server refusing everything, each client retried 21 partitions five times a second each, and the
generators starved. Lasting refusals now share about 20 retries a second per connection. The price is up to 1 s after the overload ends.
