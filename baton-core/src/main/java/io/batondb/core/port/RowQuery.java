package io.batondb.core.port;

import io.batondb.protocol.schema.RowRange;

/**
 * A read of one page. The page ends after {@code limit} rows or at {@link
 * io.batondb.protocol.Limits#MAX_PAGE_BYTES}.
 *
 * @param includeTombstones whether tombstones are returned, as deletes. If so, the page boundaries
 *     depend only on the logical contents, so that replicas can be compared page by page.
 * @param retention hides what has ended, whether or not the store has reclaimed it
 */
public record RowQuery(
    int tableId, RowRange range, int limit, boolean includeTombstones, Retention retention) {
  /** Creates a query that hides nothing. */
  public RowQuery(int tableId, RowRange range, int limit, boolean includeTombstones) {
    this(tableId, range, limit, includeTombstones, Retention.NONE);
  }

  public RowQuery withRetention(Retention nextRetention) {
    return new RowQuery(tableId, range, limit, includeTombstones, nextRetention);
  }
}
