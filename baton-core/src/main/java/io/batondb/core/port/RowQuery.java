package io.batondb.core.port;

import io.batondb.protocol.schema.RowRange;

/**
 * A read of one page. The page ends after {@code limit} rows or at {@link
 * io.batondb.protocol.Limits#MAX_PAGE_BYTES}.
 *
 * @param includeTombstones whether deleted rows are returned, as deletes. If so, the page
 *     boundaries depend only on the logical contents, so that replicas can be compared page by
 *     page.
 */
public record RowQuery(int tableId, RowRange range, int limit, boolean includeTombstones) {}
