# Inbound links: backfill and cost

## Problem

The first link only followed the log. It stalled for good once the log no longer reached back to the target's cursors.
It also opened a pipeline from every source partition to every target partition.

## Fencing a backfill

Versions do not order a backfill against later rows: all rows of a bulk load have one version, and the later one wins.
A deposed leader's delayed page must therefore be refused by the target's cursor.

| option | verdict |
| --- | --- |
| A separate producer for the backfill | Its cursor knows nothing of the log's, so a delayed page is accepted. |
| Even sequences for the log, one odd sequence for a backfill | A backfill needs many batches. They would have to be conditional writes that do not advance the cursor: a second admission rule, and no gap detection after a failover. |
| The row's ordinal in the snapshot | Position and ordinal do not fit in 63 bits. |
| `position << 20 \| step` | Chosen. Admission is unchanged. It limits a source partition to 2^43 positions. |

Two attempts from one position would number different pages alike, and the target would take one for the other's
duplicate. An attempt therefore waits until the stream has moved, which a heartbeat ensures within a second.

A new leader restarts its partition's backfill. Resuming would need the last key in the target's cursor, and a replay of
the log from the first snapshot; it was not built. Every target partition of the range is backfilled, even if only one is
behind, so that the log can be released while the backfill waits for its turn.

## Horizons

- Pages come in key order, so the last batch's version says nothing about the next. An incomplete cursor holds the
  target's horizon at 0, and an empty batch makes the cursors incomplete before the backfill waits for its turn.
- The source collects tombstones only up to what its links have delivered. With that check removed, both log budget
  scenarios leave a deleted row in the target.
- Rows below the horizon stall the link. Skipping them automatically is right for rows that the target has had, and
  loses a load with an old `--as-of`; a snapshot has no positions to tell the two apart. The operator decides, with
  `--skip-before`. A first test expected a second backfill to pass by itself. In 6 of 20 seeds it met its own delivered
  tombstone, which the target had collected and the source had not.

## A link that is dropped and created again

Without a link, the source collected tombstones freely. A later link backfilled without them, and the target silently kept
the deleted rows.

| option | verdict |
| --- | --- |
| Compare the target's cursor with the position of the source's horizon | The cursor expires after 30 days, and then looks like that of a first link. A cursor inside a backfill does not say which tombstones arrived. |
| Delete the target's rows that the snapshot lacks | The target does not know which rows came from the link. |
| Keep the tombstones for ever | Unbounded. |
| Refuse every second link | It also refuses tables without deletes, and a link that is dropped only to change its seeds. |
| Record the dropped tables, hold their tombstones for a grace period, and record the first collection | Chosen. |

The record of the collection and a new link are compare-and-sets of one document, so exactly one comes first, whatever the
clocks say. A leader collects only once it has read that record. Without the hold, a table with steady deletes would be
refused ten minutes after the drop, for tombstones that the target has had for a week.

## One document

One document for each link could not tell a server that it had them all, so a new leader could truncate its log first.
Now one document, created with the cluster, has every link. A source releases nothing until it has arrived, a drop is a
removal from the list, and one compare-and-set refuses two links with the same producers.

## A pair as the source

It could send only what its own Standby has. The link would then stop whenever that Standby is out, so it is refused.

## Cost

For one table from 64 to 1,024 partitions, in requests per second. The last row is counted in the simulator; the others
are computed.

| change | pipelines | empty batches | cursor reads | batches at 102,400 rows/s |
| --- | --- | --- | --- | --- |
| before | 65,536 | 13,107 | 13,107 | 20,300 |
| only the target partitions that share the hash range | 1,024 | 205 | 205 | 20,300 |
| idle interval of 10 s in place of 5 s | 1,024 | 102 | 102 | 20,300 |
| rows wait 250 ms in place of one 50 ms tick | 1,024 | 102 | 102 | 3,887 |

The log is still read on every tick, because its cache drops an entry 200 to 400 ms after it is applied.
