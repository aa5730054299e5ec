package io.batondb.cql.statement;

import io.batondb.cql.syntax.CqlException;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What a select needs for its next page. No server keeps anything, so each one of both clusters can
 * continue. A checksum covers the table and the ranges, so the state of another query is refused,
 * and a forged one can select no row outside the ranges.
 *
 * @param remainingRowCount what is left of the {@code LIMIT}
 */
record PagingState(ReadPosition position, long remainingRowCount) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  ByteBuffer encode(int tableId, List<RowRange> ranges) {
    return ByteBuffer.allocate(HEADER_BYTES + position.lastKey().length)
        .putInt(computeChecksum(tableId, ranges))
        .putInt(position.rangeIndex())
        .putLong(remainingRowCount)
        .put(position.lastKey())
        .flip();
  }

  /** Reverses {@link #encode}, or throws PROTOCOL_ERROR as Cassandra does. */
  static PagingState decode(ByteBuffer bytes, int tableId, List<RowRange> ranges) {
    if (bytes.remaining() >= HEADER_BYTES
        && bytes.remaining() <= HEADER_BYTES + RowRange.MAX_BOUND_BYTES) {
      ByteBuffer input = bytes.duplicate();
      int checksum = input.getInt();
      int rangeIndex = input.getInt();
      long remainingRowCount = input.getLong();
      var lastKey = new byte[input.remaining()];
      input.get(lastKey);
      var state = new PagingState(new ReadPosition(rangeIndex, lastKey), remainingRowCount);
      if (checksum == state.computeChecksum(tableId, ranges) && state.isValidFor(ranges)) {
        return state;
      }
    }
    throw CqlException.protocol(
        "the paging state of %d bytes is malformed, or belongs to another table, key or order",
        bytes.remaining());
  }

  private boolean isValidFor(List<RowRange> ranges) {
    int index = position.rangeIndex();
    if (index < 0 || index >= ranges.size() || remainingRowCount < 1) {
      return false;
    }
    try {
      position.getRemainder(ranges.get(index)).validate();
      return true;
    } catch (BatonException malformed) {
      return false;
    }
  }

  private int computeChecksum(int tableId, List<RowRange> ranges) {
    var checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(tableId)
            .putInt(position.rangeIndex())
            .putLong(remainingRowCount)
            .flip());
    checksum.update(position.lastKey());
    for (RowRange range : ranges) {
      checksum.update(range.reverse() ? 1 : 0);
      for (byte[] key : Arrays.asList(range.prefix(), range.lowerKey(), range.upperKey())) {
        checksum.update(key == null ? 0 : key.length);
        if (key != null) {
          checksum.update(key);
        }
      }
    }
    return (int) checksum.getValue();
  }
}
