# Queues: remembering empty ranges

**Problem.** A poll for the first 10 rows behind 2 million tombstones read all of them, in 200 empty pages. 512 such pollers
occupied the look-up threads of all tables. Tombstones must stay for the grace period, so removing them is no way out.

| option | verdict |
| --- | --- |
| Separate threads for slow look-ups | Protects other tables, but the poll stays slow. |
| Range tombstones | A put with a lower version, of a key that was never deleted, must still be stored. |
| A cache that readers validate against the buffers | The flush would have to validate it too, with locks. Not built. |
| **A cache of empty ranges on the owner thread** | A write checks one field per batch. Only a segment with such a key looks at its rows. |

A look-up that skips 256 rows in a row reports that. The store then searches for the end of the run on its scan threads. Letting
the pollers extend the range themselves was rejected on paper: all would read the same page, and the range would grow by one page
per round. A put splits a range. A look-up is repeated if a put has entered a range that it skipped, because it might otherwise
see a later put and not that one.

After a sweep, the tombstones are RocksDB's deletes, which an iterator passes unseen, even beyond the look-up's range. So
iterators fail after 4,096 of them, and the look-up waits for the search.

Real servers on one busy machine, alternately, behind 2 million tombstones:

| | before | after |
| --- | --- | --- |
| repeated poll, median ms | 137, 148, 127, for an empty page | 0.7, 0.7, 1.8, for 10 rows |
| the slowest of 100 | 197, 263, 161 | 11, 37, 10 |
| another table's read p99 beside 512 pollers | 922, 840, 754 | 7.7, 8.6, 6.6 |
| the first poll, to its 10 rows | 2,133, 2,103, 1,742 | 1,923, 2,295, 1,798 |

The cache is not durable and not replicated, so the first poll after a restart or a change of leader is as slow as before.

## What a second review found

The first seeded test changed nothing while a look-up was in progress. These faults all need that, and each now has a test.

| fault | rule |
| --- | --- |
| Dropping a table during a search crashed the server: the read released its segment before the callback that submits the next read. | A read retains its segment until its callback has returned. |
| A look-up read the buffers again after each skipped range, so a page could have a later write without an earlier one. | A read selects its buffered rows once. |
| A put into a range that the cache had discarded did not repeat the look-ups that still skipped it. | A discard counts as a split. |
| A repeated look-up kept its time but got newer files. A deleted row returned if its tombstone's window had been dropped meanwhile. | A repetition hides at least what the store may reclaim. |
