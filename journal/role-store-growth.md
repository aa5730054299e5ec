# Growth of the role store

## Problem

With a full catalog, 187 table changes ended two of three members, and so did about 400,000 load records. ZooKeeper keeps
its last 500 transactions in memory whatever their size, and purges files hourly. No document was ever deleted, and
members had 256 MiB on any machine.

## Transactions

`BoundedDatabase` trims the cached transactions at 16 MiB. A member takes a snapshot after at most 32 MiB of log, and
purges at each snapshot. One document per table would also shrink the transactions, but needs a migration and a
version across documents; it was not built. The disk test first found 337 MB: ZooKeeper reads its preallocation size
when the class loads, so the system property can come too late. A setter replaced it.

## Ended loads

A load whose record is gone would open again with a new version, and overwrite newer rows.

| option | result |
| --- | --- |
| Delete records after a time | Silently applies an old load twice. |
| Keep a hash of each id | Exact enough, but grows for ever. |
| Put a time into each id | Users choose the ids. |
| A Bloom filter of deleted ids (built) | 8 MiB. It never forgets an id; an error only refuses a new id. |

The computed rate of wrong refusals is 3 in 100 million after a million loads, 0.2% after 5 million and 6% after 10 million.
Deletion and filter change in one transaction, and each opening checks its shard's version. Records are retired by their
end, not their opening, or a slow load would be retired as it completes.

Loss reports were left unbounded at first, and [are retired now](ageing.md#loss-reports).

## Results

Local pairs, on a machine with 32 cores that was busy with other work. The heap is the live size after a full collection.

| run | member's heap | member's disk |
| --- | --- | --- |
| 1,000 changes of a full catalog, in a heap of 256 MiB | 23 to 53 MiB | 67 to 92 MiB |
| A million loads opened and completed in 29 minutes, sampled every 50 s | 25 to 45 MiB | 97 to 138 MiB |

The heap of a server stayed at 12 to 13 MiB meanwhile. These loads had no rows, so they left no cursors.
