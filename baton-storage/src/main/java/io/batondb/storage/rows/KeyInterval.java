package io.batondb.storage.rows;

import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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

  /** This and the following methods on intervals need {@code singlePartitionKey}. */
  byte[] getUpper() {
    return Objects.requireNonNull(upper);
  }

  /** Returns whether all keys are below those of {@code other}. */
  boolean precedes(KeyInterval other) {
    return Arrays.compareUnsigned(getUpper(), other.lower) <= 0;
  }

  boolean overlaps(KeyInterval other) {
    return !precedes(other) && !other.precedes(this);
  }

  boolean encloses(KeyInterval other) {
    return Arrays.compareUnsigned(lower, other.lower) <= 0
        && Arrays.compareUnsigned(getUpper(), other.getUpper()) >= 0;
  }

  /** Returns whether the intervals overlap or are adjacent. */
  boolean touches(KeyInterval other) {
    return overlaps(other)
        || Arrays.equals(upper, other.lower)
        || Arrays.equals(lower, other.upper);
  }

  /** Returns the smallest interval that also encloses {@code other}. */
  KeyInterval extendTo(KeyInterval other) {
    return withBounds(chooseLower(lower, other.lower), chooseHigher(getUpper(), other.getUpper()));
  }

  /** The result may be empty. */
  KeyInterval intersectWith(KeyInterval other) {
    return withBounds(chooseHigher(lower, other.lower), chooseLower(getUpper(), other.getUpper()));
  }

  /** Returns the non-empty parts outside all of {@code others}, in this interval's direction. */
  List<KeyInterval> subtractAll(List<KeyInterval> others) {
    List<KeyInterval> parts = new ArrayList<>();
    byte[] start = lower;
    for (KeyInterval other :
        others.stream()
            .filter(other -> !other.isEmpty())
            .sorted(Comparator.comparing(KeyInterval::lower, Arrays::compareUnsigned))
            .toList()) {
      parts.add(withBounds(start, chooseLower(getUpper(), other.lower)));
      start = chooseHigher(start, other.getUpper());
    }
    parts.add(withBounds(start, getUpper()));
    parts.removeIf(KeyInterval::isEmpty);
    return reverse ? parts.reversed() : parts;
  }

  boolean isEmpty() {
    return Arrays.compareUnsigned(lower, getUpper()) >= 0;
  }

  KeyInterval withBounds(byte[] lowerKey, byte[] upperKey) {
    return new KeyInterval(lowerKey, upperKey, true, reverse);
  }

  private static byte[] chooseLower(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right) < 0 ? left : right;
  }

  private static byte[] chooseHigher(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(left, right) < 0 ? right : left;
  }

  long getHash() {
    return RowFormat.getLong(lower, 0);
  }

  boolean contains(StoredRow row) {
    return row.compareKey(lower) >= 0 && (upper == null || row.compareKey(upper) < 0);
  }
}
