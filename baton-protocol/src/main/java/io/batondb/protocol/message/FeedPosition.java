package io.batondb.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * Where a consumer of a table's changes continues in one partition.
 *
 * @param position the changes up to this stream position have been returned, or are not needed
 * @param checksum the low half of the stream's checksum at {@code position}, if the kind is
 *     CHECKED, and for COPY from its first page on
 * @param lastKey for COPY, the key after which the rows continue; null before the first page
 */
public record FeedPosition(
    int partition, Kind kind, long position, int checksum, byte @Nullable [] lastKey) {
  /** The ordinal is in cursors, so constants are only ever appended. */
  public enum Kind {
    /** At the first change within the retention, which is not before {@code position}. */
    OLDEST,
    /** After the changes that exist now. */
    LATEST,
    /** At the table's rows, and then after {@code position}, which the first page sets. */
    COPY,
    /** After {@code position}, whose record has not been read. */
    UNCHECKED,
    /** After the record that ends at {@code position}. */
    CHECKED
  }

  public FeedPosition(int partition, Kind kind, long position) {
    this(partition, kind, position, 0, null);
  }
}
