package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in one partition that a read selects.
 *
 * @param prefix the encoded partition key (see {@link RowKeys#getPrefixLength}) that every row
 *     starts with, or null for all rows of the table in the partition. Without a prefix, rows are
 *     ordered by the unsigned hash of their partition key, then by key.
 * @param lowerKey if not null, only keys at or above it in that order
 * @param upperKey if not null, only keys below it in that order
 * @param reverse whether to return rows in descending order; needs a prefix
 */
public record RowRange(
    byte @Nullable [] prefix,
    byte @Nullable [] lowerKey,
    byte @Nullable [] upperKey,
    boolean reverse) {
  public static final RowRange ALL = new RowRange(null, null, null, false);

  /** A bound may extend a key: by a hash, the fields of an export, or bytes that make it higher. */
  public static final int MAX_BOUND_BYTES = 2 * Limits.MAX_KEY_BYTES;

  /** Returns the range that holds only {@code key}. */
  public static RowRange forKey(byte[] key) {
    return new RowRange(
        Arrays.copyOf(key, RowKeys.getPrefixLength(key, 0)),
        key,
        Arrays.copyOf(key, key.length + 1),
        false);
  }

  /** Returns whether this range, which has a prefix, contains {@code key}. */
  public boolean containsKey(byte[] key) {
    int length = Objects.requireNonNull(prefix).length;
    return Arrays.equals(prefix, 0, length, key, 0, Math.min(length, key.length))
        && (lowerKey == null || Arrays.compareUnsigned(key, lowerKey) >= 0)
        && (upperKey == null || Arrays.compareUnsigned(key, upperKey) < 0);
  }

  public RowRange withReverse(boolean isReverse) {
    return isReverse == reverse ? this : new RowRange(prefix, lowerKey, upperKey, isReverse);
  }

  /** Returns whether the bounds of this range, which has a prefix, leave no key between them. */
  public boolean isEmpty() {
    return lowerKey != null && upperKey != null && Arrays.compareUnsigned(lowerKey, upperKey) >= 0;
  }

  /** Returns the part of this range that is in {@code other}, which has the same prefix. */
  public RowRange intersect(RowRange other) {
    boolean keepsLower =
        other.lowerKey == null
            || (lowerKey != null && Arrays.compareUnsigned(lowerKey, other.lowerKey) > 0);
    boolean keepsUpper =
        other.upperKey == null
            || (upperKey != null && Arrays.compareUnsigned(upperKey, other.upperKey) < 0);
    return new RowRange(
        prefix,
        keepsLower ? lowerKey : other.lowerKey,
        keepsUpper ? upperKey : other.upperKey,
        reverse);
  }

  /** Returns the part of this range that follows {@code lastKey}. */
  public RowRange resumeAfter(byte[] lastKey) {
    return reverse
        ? new RowRange(prefix, lowerKey, lastKey, true)
        : new RowRange(prefix, Arrays.copyOf(lastKey, lastKey.length + 1), upperKey, false);
  }

  /**
   * Checks a range that came from the network.
   *
   * @throws BatonException if it is malformed
   */
  public void validate() {
    validateLength("prefix", prefix);
    if (reverse && prefix == null) {
      throw BatonException.invalid("reverse=true needs a partition key");
    }
    if (prefix != null
        && (!hasPartitionKey(prefix) || RowKeys.getPrefixLength(prefix, 0) != prefix.length)) {
      throw BatonException.invalid(
          "the prefix of %d bytes is not an encoded partition key", prefix.length);
    }
    validateBound("lowerKey", lowerKey);
    validateBound("upperKey", upperKey);
  }

  private static void validateLength(String name, byte @Nullable [] key) {
    if (key != null && key.length > MAX_BOUND_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "%s has %d bytes; the limit is %d".formatted(name, key.length, MAX_BOUND_BYTES));
    }
  }

  private void validateBound(String name, byte @Nullable [] key) {
    validateLength(name, key);
    if (key != null
        && (!hasPartitionKey(key)
            || (prefix != null
                && !Arrays.equals(
                    prefix, 0, prefix.length, key, 0, RowKeys.getPrefixLength(key, 0))))) {
      throw BatonException.invalid(
          "%s of %d bytes does not start with the range's partition key", name, key.length);
    }
  }

  private static boolean hasPartitionKey(byte[] key) {
    return key.length >= Short.BYTES && RowKeys.getPrefixLength(key, 0) <= key.length;
  }
}
