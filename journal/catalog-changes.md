# Sending catalog changes

## Problem

Every server sent the whole catalog to every client. With 100 tables of 50 columns, 4,000 clients and three servers, one
added column sent 2.4 GB and stalled writes for 2.9 s.

## Options

- A notice, after which each client fetches the catalog once, as for the topology. That is still 4,000 times 210 KB. Not built.
- No push, and a fetch when a request fails. A read does not fail: it would omit the new column. Not built.
- A delta from one server of each cluster, and a notice from the others, to 256 clients per tick. Built.

The old push gave an order that pacing alone would lose: the catalog reached a client before any row with the new column.
`CatalogFeed` therefore sends the delta ahead of any response to a request with an older catalog version. That costs one
comparison per response.

## Result

4,000 subscriptions on each of three servers, and 200 writes/s, on a machine with 32 cores that was busy with other work:

| load average | sent per change | longest write in 5 s without a change | in the 15 s after each of two changes |
| --- | --- | --- | --- |
| about 30 | 2 MiB | 9 ms | 24 and 16 ms |
| about 80 | 2 MiB | 23 ms | 42 and 28 ms |

Each of these subscriptions asks for the delta, where a real client asks one server of each cluster. The delta and the pacing
were not measured apart. A new client still gets the whole catalog from each of its seeds.
