package io.batondb.protocol.schema;

import java.util.Arrays;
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

  /** Returns the part of this range that follows {@code lastKey}. */
  public RowRange resumeAfter(byte[] lastKey) {
    return reverse
        ? new RowRange(prefix, lowerKey, lastKey, true)
        : new RowRange(prefix, Arrays.copyOf(lastKey, lastKey.length + 1), upperKey, false);
  }
}
