package io.batondb.storage.rows;

import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowRange} in terms of ordered keys.
 *
 * @param lower inclusive
 * @param upper exclusive; null only if {@code singlePartitionKey} is false
 * @param singlePartitionKey whether both bounds start with the same hash, so that bloom filters and
 *     hash indexes apply
 */
record KeyInterval(
    byte[] lower, byte @Nullable [] upper, boolean singlePartitionKey, boolean reverse) {
  static final KeyInterval ALL = from(RowRange.ALL);

  static KeyInterval from(RowRange range) {
    byte[] prefix = range.prefix();
    byte[] lower = range.lowerKey();
    byte[] upper = range.upperKey();
    if (prefix == null) {
      if (range.reverse()) {
        throw new IllegalArgumentException("reverse=true needs a prefix");
      }
      return new KeyInterval(
          lower == null ? new byte[RowFormat.HASH_BYTES] : createOrderedKey(lower, lower),
          upper == null ? null : createOrderedKey(upper, upper),
          false,
          false);
    }
    byte[] prefixEnd = createSuccessor(prefix);
    return new KeyInterval(
        createOrderedKey(
            prefix, lower != null && Arrays.compareUnsigned(lower, prefix) > 0 ? lower : prefix),
        createOrderedKey(
            prefix,
            upper != null && Arrays.compareUnsigned(upper, prefixEnd) < 0 ? upper : prefixEnd),
        true,
        range.reverse());
  }

  /** Returns the interval from {@code orderedKey} to the end of the segment. */
  static KeyInterval startAt(byte[] orderedKey) {
    return new KeyInterval(orderedKey, null, false, false);
  }

  private static byte[] createOrderedKey(byte[] hashedKey, byte[] rowKey) {
    return ByteBuffer.allocate(RowFormat.HASH_BYTES + rowKey.length)
        .putLong(RowKeys.hashPartitionKey(hashedKey, 0))
        .put(rowKey)
        .array();
  }

  /**
   * Returns the lowest key above all keys that start with {@code prefix}. Its length field is never
   * 0xffff.
   */
  private static byte[] createSuccessor(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] successor = Arrays.copyOf(prefix, length);
    successor[length - 1]++;
    return successor;
  }

  long getHash() {
    return RowFormat.getLong(lower, 0);
  }

  boolean contains(StoredRow row) {
    return row.compareKey(lower) >= 0 && (upper == null || row.compareKey(upper) < 0);
  }
}
