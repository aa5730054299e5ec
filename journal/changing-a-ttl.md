# Changing a time to live

Row files carry the expiry time of their last row, and are deleted unread. After a longer time to live, they would be deleted too early,
and rows that had expired but were still on some disks would return on those replicas only.

| option | result |
| --- | --- |
| Rewrite or relabel the files | It costs a rewrite of the table, and replicas would be in different states meanwhile. |
| Apply the new value only to later rows | A follower with an old catalog would label new files too early. |
| Keep the labels, and shift the clock in each replica from the catalog | A follower with an old catalog would delete live rows. |
| Shift the clock, and let the leader put the shifted time into the stream's reclaim time | Chosen. It changes no stored format of rows or streams. |

None of the rejected options was built. A leader plans reclaim times only under a lease, so the previous value applies for three more lease durations.
If a leader keeps the old catalog for longer, rows that expire under the old value meanwhile may be missing on some replicas. The command has then not returned success in that time.

A repair of the time lowers the reclaim time without knowing the shift, so each replica also limits it by its own catalog.
The combination of a repair with a changed time to live has no test.
