# The version column

A late scan replaced the latest status. [The manual](../docs/data-modeling.md#the-version-column) has the rules.

| option | verdict |
| --- | --- |
| A condition "the stored time is earlier" | Lost. Every put would read, and loads, links and replays would bypass it. |
| Clients send versions | Lost. An old client, a loader or a raw request could send one that differs from the column. |
| The leader copies the column into the row's version | Chosen. The row store already keeps the highest version on every path, so nothing reads. |

The batch keeps the leader's version, which receipts, loss reports and a load's cursor use. Rows may exceed it, so the partition's clock now follows the rows. Otherwise a delete could be
below the row that it deletes.

## The bound on the future

| option | verdict |
| --- | --- |
| Clamp a future time to now | Lost. The result would depend on the order of arrival, which the column exists to remove. |
| Accept 10 minutes, like a load's `--as-of` | Lost. One device would move the partition's versions by that much, and a link from that cluster stalls beyond 5 s. |
| Refuse beyond 5 s | Chosen. |

## What the design had to be corrected for

- The client combines rows into batches, and the leader refuses a batch whole. Rows now share one only if their time is near the partition's last version. A refused batch is sent again row by row,
  unless a later write is in flight, which it must not follow.
- A claim with a time before the key's tombstone passed "if absent" and stayed invisible, so a second claim passed too. An outranked conditional write now fails.
- A partial write keeps the row's time, which may be below the horizon. It replaces a live row and so undoes no delete, and gets the horizon as its version.
- A replay derives a load's version from its rows. For these tables it moves no cursor, and a resumed load sends its chunks again.
- A link keeps its source's versions, so the source needs the same column. Deriving them at the target would let one row with a null or a future time stall the link for good.

Equal times keep the order of arrival. A version has no spare bits for a tie-breaker, and a partial write needs that order.
