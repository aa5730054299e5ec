# Many keys in one read, and several rows in one write

**Problem.** A page that lists 100 parcels took 100 HTTP requests in a row. A scan and its status could not be written together. An HTTP array could not be retried
safely, because `Baton-Producer` took one row.

## Options

Only the chosen ones were built.

| question | option | result |
| --- | --- | --- |
| many keys | a new message with all keys of a partition | With 1,024 partitions, 100 keys fall into about 95 of them, so it batches almost nothing, and it needs its own hedging, gateway path and feature level. |
| | ordinary reads, all sent at once | Chosen. Each connection flushes them together, and the reads of a round share one ReadIndex. |
| a result that is too large | empty pages with a token for the remaining keys | A caller that ignores tokens would take them for keys without rows. |
| | `TOO_LARGE` above 64 MiB | Chosen. The command line halves its group of keys by itself. |
| an array under one sequence | one sequence for each row | The caller would have to count rows, and a partition remembers only 32. |
| | one batch in each partition, all with one sequence and the hash of the whole array | Chosen. The home partition's reservation refuses other content before any row is sent. The hash of one row is unchanged, so a retry across the upgrade still matches. |
| atomic rows | a transaction record | Not needed: a batch is in one stream record, so it is committed, replicated and lost as a whole. |

**Wrong guess.** One batch looked sufficient. But the write buffer published each row to the reader threads as it was appended, so a look-up could
have seen half of a batch. It now publishes once for each batch. `ClientCases` reads while 200 writes of 300 rows each are applied.

An atomic write has the limit of one row, 1 MiB, so that no queue, relay or gateway meets a larger request than before.

**Not covered.** Links and loss replays copy single rows. The random simulations and the history checker have no atomic write; one scenario covers a failover.
