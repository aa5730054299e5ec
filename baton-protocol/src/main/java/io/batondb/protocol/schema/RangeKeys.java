package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of range deletes. A range delete is a delete of such a key, so it is stored, copied and
 * rewound like any mutation. It hides the rows of its range that have a lower version.
 *
 * <p>The key is the encoded partition key with the highest bit of its length set, each bound
 * without the partition key and after its length (16 bits), and a stamp (64 bits). The stamp makes
 * the key unique, so that no range delete replaces another.
 */
public final class RangeKeys {
  /** Leaves room below {@link RowRange#MAX_BOUND_BYTES} for a hash and the fields of an export. */
  public static final int MAX_BYTES = 2000;

  private static final int FLAG = 0x80;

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
    int length = lower.length + upper.length - prefix.length + 2 * Short.BYTES + Long.BYTES;
    validateRange(range, length);
    ByteBuffer key = ByteBuffer.allocate(length).put(createRangePrefix(prefix, 0));
    for (byte[] bound : new byte[][] {lower, upper}) {
      int suffixLength = bound.length - prefix.length;
      key.putShort((short) suffixLength).put(bound, prefix.length, suffixLength);
    }
    return key.array();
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
    if (key.length < Short.BYTES || RowKeys.getPrefixLength(key, 0) > key.length) {
      throw createMalformedError(key);
    }
    byte[] prefix = createRowPrefix(key, 0);
    ByteBuffer input = ByteBuffer.wrap(key).position(prefix.length);
    RowRange range;
    try {
      range = new RowRange(prefix, readBound(input, prefix), readBound(input, prefix), false);
    } catch (BufferUnderflowException underflow) {
      throw createMalformedError(key);
    }
    if (input.remaining() != Long.BYTES) {
      throw createMalformedError(key);
    }
    validateRange(range, key.length);
    return range;
  }

  private static byte @Nullable [] readBound(ByteBuffer input, byte[] prefix) {
    int suffixLength = Short.toUnsignedInt(input.getShort());
    if (suffixLength == 0) {
      return null;
    }
    byte[] bound = Arrays.copyOf(prefix, prefix.length + suffixLength);
    input.get(bound, prefix.length, suffixLength);
    return bound;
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
