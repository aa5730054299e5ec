package io.batondb.storage.rows;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The first separator, the location and the cache handle of each {@link IndexPage} of a run. It
 * takes 28 bytes of heap per page, which covers about 2,400 rows of 200 bytes. Thread-safe.
 */
final class PageTable {
  /** This many pages are adjacent in their file, so that one read fills the cache with them. */
  static final int GROUP_PAGE_COUNT = 16;

  private static final int LINE_COUNT_BITS = 7;
  private static final int LENGTH_BITS = 13;

  /** The first 8 bytes of each separator, padded with zeros. */
  private final long[] separatorHashes;

  /** The separators that are longer than their hash. */
  private final byte[] @Nullable [] longSeparators;

  /** The frame's offset, the page's length and the number of its filter lines. */
  private final long[] locations;

  private final AtomicLongArray handles;

  PageTable(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    int pageCount = input.getInt();
    separatorHashes = new long[pageCount];
    longSeparators = new byte[pageCount][];
    locations = new long[pageCount];
    handles = new AtomicLongArray(pageCount);
    for (int page = 0; page < pageCount; page++) {
      locations[page] = input.getLong();
      int length = input.getShort();
      byte[] separator = new byte[Math.max(length, RowFormat.HASH_BYTES)];
      input.get(separator, 0, length);
      separatorHashes[page] = RowFormat.getLong(separator, 0);
      longSeparators[page] = length > RowFormat.HASH_BYTES ? separator : null;
    }
  }

  int getPageCount() {
    return locations.length;
  }

  long getFrameOffset(int page) {
    return locations[page] >>> (LENGTH_BITS + LINE_COUNT_BITS);
  }

  int getPageBytes(int page) {
    return (int) (locations[page] >>> LINE_COUNT_BITS) & ((1 << LENGTH_BITS) - 1);
  }

  int getFilterLineCount(int page) {
    return (int) locations[page] & ((1 << LINE_COUNT_BITS) - 1);
  }

  AtomicLongArray getHandles() {
    return handles;
  }

  /** Returns whether {@code page} exists, and its first separator is at most {@code key}. */
  boolean startsAtOrBefore(int page, byte[] key) {
    if (page == getPageCount()) {
      return false;
    }
    int order = Long.compareUnsigned(separatorHashes[page], RowFormat.getLong(key, 0));
    return order < 0
        || (order == 0
            && (longSeparators[page] == null
                || Arrays.compareUnsigned(longSeparators[page], key) <= 0));
  }

  /** Returns the page that would hold the ordered {@code key}. */
  int findPage(byte[] key) {
    int low = 0;
    int high = getPageCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (startsAtOrBefore(middle, key)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Encodes a table. */
  static final class Builder {
    private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
    private int pageCount;

    void addPage(byte[] separator, long frameOffset, int pageBytes, int lineCount) {
      entries.writeBytes(
          ByteBuffer.allocate(Long.BYTES + Short.BYTES + separator.length)
              .putLong((frameOffset << LENGTH_BITS | pageBytes) << LINE_COUNT_BITS | lineCount)
              .putShort((short) separator.length)
              .put(separator)
              .array());
      pageCount++;
    }

    byte[] buildTable() {
      return ByteBuffer.allocate(Integer.BYTES + entries.size())
          .putInt(pageCount)
          .put(entries.toByteArray())
          .array();
    }
  }
}
