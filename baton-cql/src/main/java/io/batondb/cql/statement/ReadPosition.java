package io.batondb.cql.statement;

import io.batondb.protocol.schema.RowRange;

/**
 * The point at which the read of a list of ranges continues.
 *
 * @param lastKey the last key that was read in the range at {@code rangeIndex}, or empty for none
 */
record ReadPosition(int rangeIndex, byte[] lastKey) {
  static final ReadPosition START = forRangeStart(0);

  static ReadPosition forRangeStart(int rangeIndex) {
    return new ReadPosition(rangeIndex, new byte[0]);
  }

  /** Returns the unread part of {@code range}, which is the one at {@code rangeIndex}. */
  RowRange getRemainder(RowRange range) {
    return lastKey.length == 0 ? range : range.intersect(range.resumeAfter(lastKey));
  }
}
