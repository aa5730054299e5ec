package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of range deletes. A range delete is a delete of such a key, so it is stored, copied and
 * rewound like any mutation. It hides the rows of its range that have a lower version.
 *
 * <p>The key is the encoded partition key with the highest bit of its length set, whether it has no
 * upper bound (8 bits), the upper and the lower bound without the partition key, the length of the
 * upper one (16 bits), and a stamp (64 bits). So a read can skip the range deletes that end before
 * its rows. The stamp makes the key unique, so that no range delete replaces another.
 */
public final class RangeKeys {
  /** Leaves room below {@link RowRange#MAX_BOUND_BYTES} for a hash and the fields of an export. */
  public static final int MAX_BYTES = 2000;

  private static final int FLAG = 0x80;
  private static final byte BOUNDED = 0;
  private static final byte UNBOUNDED = 1;
  private static final int TRAILER_BYTES = Short.BYTES + Long.BYTES;

  private RangeKeys() {}

  /** Returns whether the key at {@code offset}, which is not empty, is that of a range delete. */
  public static boolean isRangeKey(byte[] data, int offset) {
    return (data[offset] & FLAG) != 0;
  }

  /** Returns whether the first mutation of {@code rows}, which may be malformed, has such a key. */
  public static boolean startsWithRangeKey(RowBlock rows) {
    int keyOffset = rows.findFirstKeyOffset();
    return keyOffset >= 0 && isRangeKey(rows.data(), keyOffset);
  }

  /** Returns the prefix of all range deletes of the partition key of the key at {@code offset}. */
  public static byte[] createRangePrefix(byte[] data, int offset) {
    byte[] prefix = createRowPrefix(data, offset);
    prefix[0] |= (byte) FLAG;
    return prefix;
  }

  /** Returns the prefix of all rows of the partition key of the key at {@code offset}. */
  public static byte[] createRowPrefix(byte[] data, int offset) {
    byte[] prefix =
        Arrays.copyOfRange(data, offset, offset + RowKeys.getPrefixLength(data, offset));
    prefix[0] &= (byte) ~FLAG;
    return prefix;
  }

  /**
   * Returns the key for {@code range}, which has a partition key, with a stamp of 0.
   *
   * @throws BatonException if the range is empty or too long
   */
  public static byte[] encodeRange(RowRange range) {
    byte[] prefix = Objects.requireNonNull(range.prefix());
    byte[] lower = Objects.requireNonNullElse(range.lowerKey(), prefix);
    byte[] upper = Objects.requireNonNullElse(range.upperKey(), prefix);
    int length = lower.length + upper.length - prefix.length + 1 + TRAILER_BYTES;
    validateRange(range, length);
    int upperLength = upper.length - prefix.length;
    return ByteBuffer.allocate(length)
        .put(createRangePrefix(prefix, 0))
        .put(upperLength == 0 ? UNBOUNDED : BOUNDED)
        .put(upper, prefix.length, upperLength)
        .put(lower, prefix.length, lower.length - prefix.length)
        .putShort((short) upperLength)
        .array();
  }

  /**
   * Returns a key below each range delete of {@code prefix} whose upper bound is at least {@code
   * rowKey}. A {@code rowKey} without that prefix must be above all of its rows.
   */
  public static byte[] createSeekKey(byte[] prefix, byte[] rowKey) {
    boolean bounded =
        rowKey.length >= prefix.length
            && Arrays.equals(prefix, 0, prefix.length, rowKey, 0, prefix.length);
    ByteBuffer key =
        ByteBuffer.allocate(1 + (bounded ? rowKey.length : prefix.length))
            .put(createRangePrefix(prefix, 0));
    return (bounded
            ? key.put(BOUNDED).put(rowKey, prefix.length, key.remaining())
            : key.put(UNBOUNDED))
        .array();
  }

  /**
   * Returns the lowest row key whose {@linkplain #createSeekKey seek key} is above {@code key}, a
   * range delete with an upper bound.
   */
  public static byte[] createRowKeyAbove(byte[] key) {
    byte[] prefix = createRowPrefix(key, 0);
    return ByteBuffer.allocate(key.length)
        .put(prefix)
        .put(key, prefix.length + 1, key.length - prefix.length - 1)
        .array();
  }

  private static void validateRange(RowRange range, int keyLength) {
    if (keyLength > MAX_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the range encodes to %d bytes, above the limit of %d".formatted(keyLength, MAX_BYTES));
    }
    if (range.isEmpty()) {
      throw BatonException.invalid(
          "the range to delete is empty: from, which is inclusive, must be below to, which is exclusive");
    }
  }

  /**
   * Returns the rows that the range delete {@code key} covers.
   *
   * @throws BatonException if it is malformed
   */
  public static RowRange decodeRange(byte[] key) {
    int boundsEnd = key.length - TRAILER_BYTES;
    if (key.length < Short.BYTES || RowKeys.getPrefixLength(key, 0) >= boundsEnd) {
      throw createMalformedError(key);
    }
    byte[] prefix = createRowPrefix(key, 0);
    int upperStart = prefix.length + 1;
    int upperEnd = upperStart + Short.toUnsignedInt(ByteBuffer.wrap(key).getShort(boundsEnd));
    if (upperEnd > boundsEnd
        || key[prefix.length] != (upperEnd == upperStart ? UNBOUNDED : BOUNDED)) {
      throw createMalformedError(key);
    }
    var range =
        new RowRange(
            prefix,
            readBound(prefix, key, upperEnd, boundsEnd),
            readBound(prefix, key, upperStart, upperEnd),
            false);
    validateRange(range, key.length);
    return range;
  }

  private static byte @Nullable [] readBound(byte[] prefix, byte[] key, int start, int end) {
    return start == end
        ? null
        : ByteBuffer.allocate(prefix.length + end - start)
            .put(prefix)
            .put(key, start, end - start)
            .array();
  }

  private static BatonException createMalformedError(byte[] key) {
    return BatonException.invalid("malformed range delete: keyLength=%d", key.length);
  }

  /** Returns a copy of the valid {@code key} with {@code stamp}. */
  public static byte[] stampKey(byte[] key, long stamp) {
    return ByteBuffer.wrap(key.clone()).putLong(key.length - Long.BYTES, stamp).array();
  }

  /** Returns a copy of {@code rows}, all of which are valid range deletes, with {@code stamp}. */
  public static RowBlock stampKeys(RowBlock rows, long stamp) {
    var stamped = new RowBlock.Builder();
    for (RowBlock.Reader row = rows.createReader(); row.advance(); ) {
      stamped.add(stampKey(row.copyKey(), stamp), null, row.getVersion(RowBlock.NO_VERSION));
    }
    return stamped.build();
  }
}
