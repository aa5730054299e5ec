# Range deletes

## Problem

Erasing a parcel took a query and one delete per scan, and missed a scan that a load or a link delivered later. The write had to cost the same for any number of rows,
and to pass through everything that assumes single keys: copies, increments, rewinds, exports, replays, backfills, backups, `verify`, `salvage` and time repairs.

## Options

Only the chosen ones were built.

| question | option | result |
| --- | --- | --- |
| where it is in the stream | a record type | Each of the ten paths above needs a second kind of content, and cursors, receipts and content hashes belong to batches. |
| | a delete whose key encodes the range | Chosen. A spare bit of the partition key's length marks it, and it has the hash of its rows. Those paths copy it unchanged. |
| where it is in the files | among the rows | Each look-up would need a second seek in every run that has one. |
| | a third kind of run | A new manifest version, and changes to the copies of runs. |
| | a window of its own | Chosen. Merges, filters, removals and copies work by window already. A table without that window pays one flag per view. |
| when its rows are dropped | at the next merge | A rewind would have to fetch the whole range, replicas would differ in what they can return, and a range delete from the future would destroy writes that follow a repair. |
| | once it is below the horizon | Chosen. Until then it is only a filter on reads, and reads with tombstones do not apply it. The price: erasure starts 7 days later. |
| equal versions | the later position wins, as for rows | Rewinds and some copies lose positions, so replicas would hide different rows. |
| | it hides only lower versions, and shares no batch with rows | Chosen. A replay writes rows one version lower, and the range delete with its own, which keeps both orders. |
| the same range twice | one key, and the higher version wins | One replica may have collected the first with its rows, while another has only replaced it. A rewind of the second would then revive rows there. |
| | the leader puts the version into the key | Chosen. |

## What the design missed at first

- **A time repair** gives every row from the future one version, which loses their order with a range delete. Before its first record, the leader now lowers each such range delete,
  and turns the rows that it hides into tombstones below it. Range deletes are refused from when the time is known to be wrong until the repair has ended.
- Those tombstones first kept their versions. `LinkTimeRepairScenarioTest` failed at once: a link sends a log row with its stored version, so the target showed the deleted rows.
- **A condition** reads the stored mutation of one key. It and the loss report now get the range delete as a tombstone of that key (`RangeMode.AS_TOMBSTONE`).
- A lost claim that had seen a lost range delete was replayed, although its retry may have been told that it failed. It is now a conflict.
- A read first held all ranges of its partition key. A queue that deletes adjacent ranges has millions within a grace period, so it now holds 8,192 bounds and reads them again for the rest.

## Queues

A read passed all range deletes of its partition key, so a queue that deletes up to its head got slower by about 2.5 µs with each. Their keys now begin with the upper bound,
and a read takes them in descending order until the rest end before its rows. The bound is not escaped: one that is a prefix of another sorts by the bytes that follow it,
which only makes the read take a few too many. The check whether a whole query is deleted starts after the known empty ranges, and ends at once if no range delete reaches the query's end.

With 50,000 range deletes, a read from a cursor, of the newest rows, or of the head now makes at most 6 read calls (`RangeDeleteTest`). The first reads of the head after a start still pass them all.

## Checks

`RetentionModelTest` compares the real store with a model, with removals, restarts and a moving horizon. `RangeDeleteScenarioTest` has a history under random faults and switchovers,
in which a range delete counts as one delete per key, and scenarios for failovers, links, conditions and repairs. They passed with seeds 1 to 25.
Another has two failovers, after whose replays the receipts must decide every key; it passed with 40 seeds. The mutations `raise-replayed-range` and `skip-range-repair` each fail a scenario.

On real processes, a pair with 900,000 hidden rows and 3,300 range deletes lost one disk in each cluster. After the rebuilds `verify` found no difference, and the export was the same after a switchover.

## What remains

- **Erasure waits for the horizon**, which an open load or a stalled link can hold. A position in the Horizon record that both clusters have would let merges strip the values at once, leaving tombstones.
- **A read passes the range deletes without an upper bound**, as when a partition key is cleared and rewritten again and again, and those above its rows.
  Dropping one that a later one encloses must wait for the horizon too.
- A replay restores lost rows before a lost range delete of the same parcel, so they are visible for a moment. A backfill does the same.
- The random simulation's main table has no range deletes, because its loss and stream checks decode single keys. So no test combines them with a last resort, or with a failover during other faults.
