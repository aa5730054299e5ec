# A few overloaded leaders held back all writes

**Problem.** At full size on `44710f27`, four times the load (2.4 million writes/s) gave a goodput of 1.82 million, where six times gave 2.36. The target is within 10% of the maximum.
The median server had 1.6 idle cores, and look-ups kept their rate at a p50 of 135 ms, while writes had 1,500.

## The cause

- Five starved servers had given away most of their partitions. On five others, writes waited 70 to 180 ms for the owner thread, against 26 on the median one.
- A gateway has 409 credits for each leader, so the excess for those leaders queued in the gateways.
- Each queued write holds one of its client's credits, of which there are about 327. Once all were held, a write to a healthy leader had to wait in the client, as `CLIENT_QUEUE`.
- Look-ups need no credit, and share every other queue with the writes. So neither the gateways' threads nor the median leader were the limit.

The queues in the gateways were not measured at full size. The model below shows the same symptom from this cause alone.

## Designs

| design | result |
| --- | --- |
| **While over half of a connection's credits are in use, a partition whose last or oldest write took over 500 ms keeps to one.** | Chosen. It needs no message, and its other writes wait in the client, in order. |
| The same for every partition, without the 500 ms | Not built. A busy client's hot partition would get one write per round trip, although no server is slow. |
| The gateway refuses a write that has waited for a credit | Not built. By calculation, the retries of 100 such partitions would add two thirds to a client's requests, on gateway threads that already use 0.7 cores. |
| More credits | They only postpone it, and lengthen the recovery. |

`benchmarks/GatewayModel.java` was changed to offer 60,000 writes/s to leaders that answer after 60 ms. Four of the 40 then take only half of their share, so 57,000 is the limit. One run each, on a quiet machine; a pair on a busy one was alike:

| seconds after the four became slow | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 | 15-18 | 18-21 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before: thousand writes/s; p50 in ms | 57; 103 | 56; 122 | 58; 102 | 52; 101 | 42; 980 | 63; 703 | 32; 477 |
| after | 57; 91 | 57; 91 | 57; 91 | 57; 91 | 57; 91 | 57; 92 | 57; 94 |

## What remains

- One credit for each slow partition still fills a client's 327 once about ten of the 40 leaders are overloaded, or five if its gateway has twice its share of clients.
- Loads and the link kept 580,000 rows/s in that run. They yield only in the partitions of an overloaded leader, and down to a tenth of the applications' bytes each.
