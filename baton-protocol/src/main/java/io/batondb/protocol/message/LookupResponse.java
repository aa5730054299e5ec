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
 * @param raisedPosition a row with a higher position was written there; a lower one may be that of
 *     a snapshot which has copied the row
 * @param horizon the table refuses rows below this version
 * @param repairVersion the version that the last time repair gave to rows from the future, or 0
 * @param repairPosition the position of that repair's last record, or 0
 */
public record LookupResponse(
    int keyCount,
    RowBlock rows,
    List<Long> rowPositions,
    long headPosition,
    long raisedPosition,
    long horizon,
    long repairVersion,
    long repairPosition)
    implements Message {
  @Override
  public int countPageBytes() {
    return rows.length();
  }
}
