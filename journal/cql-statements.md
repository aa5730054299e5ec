# CQL's reads and writes

The goal was Cassandra's answer or a refusal, from a layer that never reads and merges. [The manual](../docs/cql-statements.md) has the subset.

## An INSERT without a read

`INSERT` keeps the columns that it omits, so it is a partial write, which runs at 0.46 of the rate of puts. With every column it can be a put, unless another server knows of a new column.

| option | verdict |
| --- | --- |
| The leader compares the request's catalog version with its own | Lost. Every change of any table would refuse every prepared statement. |
| The leader turns the put into a partial write | Lost. A batch of puts may repeat a key and have thousands of rows, and a retry at another leader would have outcomes that the original lacks. |
| The put states its number of columns, and the leader refuses it if its catalog has more | Wrong in one case. `ALTER` returns only when all servers have the column, but it can be written before that. A new leader with a lease and the old catalog then erases it. |
| The same, and the stream records each table's width | Chosen. The first batches after a change carry 2 or 3 more bytes, and each put's request about as many. |

`AddedColumnScenarioTest` has that case. Without the width of the stream it loses the column in all three seeds. The first two options were not built.

A refusal after an unanswered attempt stays `OUTCOME_UNKNOWN`. The refusal is not committed, so a deposed leader may have sent it, and a second write could then follow a later one.

## Rows that only UPDATE has written

Cassandra deletes such a row with its last value, and keeps an inserted one. That needs one bit for each row. A flag in the row block would have touched the store, snapshots, exports and
links, and a trailing byte fails the check for unknown columns. The bit is a redundant last byte of the first LEB128 header, which every existing reader skips. Puts are unchanged.
The price is that `UPDATE` always reads, also when it sets every column.

## Bounds

`>` and `<=` use the byte successor of the encoded prefix. The successor of the value would have kept every bound a valid key, but a descending text has none. A range delete must be decoded
for the change feed and loss reports, so `KeyCodec` reverses the successor. Tuples over columns of mixed direction become several ranges.

## Batches

An atomic update has one outcome, so the cursor keeps one tag for up to 1,000 rows. Statements on one row are combined before they are sent, by Cassandra's rules for equal timestamps. That
reads nothing. A range delete cannot share a batch with rows, because it hides no row of its own version, so such a batch is refused.

## What the differential test found

It speaks the protocol without a driver, so it compares bytes, variable metadata and error codes. The first version of the statements was written from memory of Cassandra's rules.
It had no wrong sort order, and these wrong guesses:

| guess | Cassandra 5.0.9 | now |
| --- | --- | --- |
| In a batch, a delete beats a write of its row | Not under `IF` in a table without clustering columns. The delete is then that of a partition, and comes first. **The data differed.** | refused |
| A boolean is true unless its byte is 0 | It keeps the byte, and 0x62 is a partition key of its own. **The data differed.** | refused |
| A NaN is a NaN | It keeps the bits. | A listed difference: Go's NaN is not Java's, so a refusal would break applications. |
| Only the statement with `IF` cannot have `IN` | None of its batch can. | equal |
| A column can be set twice; a comment can end the text; `IN` can mix tuples and markers | Syntax errors | equal |
| A key with `IN (?, ?)` has no routing index | It is that of the last marker. | equal |
| `c > null` and `IF v < null` are invalid | The first selects rows. The second fails only if it is reached. | refused |
| 30 February is no timestamp | It is the last day of the month. | refused |

The test also met four failures of Cassandra itself, which the manual lists. It excuses an error for a mistake that Cassandra has not come to, and bounds their number.
The last run had 200 new seeds and 59,411 requests, and four seeds differed. In one, Cassandra's rows violate the `WHERE`. Three had a malformed key beside an empty `IN`;
the test now excuses that too, and only those seeds were run again.

## Cost

One thread, without sockets, on a shared machine:

| step | µs |
| --- | --- |
| bind an `INSERT` of all five columns | 0.27 |
| the same with one omitted, which is a partial write | 2.0 |
| bind a look-up | 0.24 |
| parse and prepare one of these | 2.4 to 4.1 |
| serialize 8 rows of 8 columns through Java values; medians of three alternating runs | 2.6 (2.5 to 2.9) |
| the same with text copied from its field | 1.9 (1.8 to 2.5) |

A slice of the response would save the copy, but would keep unselected columns in memory, outside the budget.

## Next steps

- `now()`, `uuid()`, `toTimestamp(now())`, `TRUNCATE`, `USING TTL` and logged batches over several tables are the refusals that tutorials meet first. The three functions need only the server's agreed time.
- A batch that deletes a partition key and inserts rows needs two versions in one batch.
- `IN` within one partition key reads each range separately, so it can see a part of a batch. One request with several ranges would fix that.
- HTTP and the command line have neither the new bounds, nor comparisons, nor conditions in atomic writes.
- The statements themselves do not run in the simulator; the writes that they produce do.
