package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import io.batondb.protocol.schema.RowBlock;
import java.util.List;

/**
 * The mutations of the first {@code keyCount} keys of a {@link LookupRequest}. It covers at least
 * one key, and fewer than all if the rows are large.
 *
 * @param rows in the order of the keys, each with its version; none for a key that was never
 *     written
 * @param rowPositions the stored position of each of {@code rows}
 * @param headPosition the rows reflect every write up to this stream position
 */
public record LookupResponse(
    int keyCount, RowBlock rows, List<Long> rowPositions, long headPosition) implements Message {
  @Override
  public int countPageBytes() {
    return rows.length();
  }
}
