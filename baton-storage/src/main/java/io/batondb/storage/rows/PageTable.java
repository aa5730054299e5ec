package io.batondb.storage.rows;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first separator, the location and the cache handle of each {@link IndexPage} of a run. It
 * takes 24 bytes of heap per page, which covers about 2,400 rows of 200 bytes. Thread-safe.
 */
final class PageTable {
  /** This many pages are adjacent in their file, so that one read fills the cache with them. */
  static final int GROUP_PAGE_COUNT = 16;

  private static final int LINE_COUNT_BITS = 7;
  private static final int LENGTH_BITS = 13;

  private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

  // The sections of the array, each with one element per page.
  /** The first 8 bytes of each separator, padded with zeros. */
  private static final int HASH_SECTION = 0;

  /** The frame's offset, the page's length and the number of its filter lines. */
  private static final int LOCATION_SECTION = 1;

  private static final int HANDLE_SECTION = 2;
  private static final int SECTION_COUNT = 3;

  /** With many tables most runs have one page, and an array per section would double their heap. */
  private final long[] fields;

  /** The separators that are longer than their hash, by page. Null in place of an empty map. */
  private final @Nullable IntObjectMap<byte[]> longSeparators;

  PageTable(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    int pageCount = input.getInt();
    fields = new long[SECTION_COUNT * pageCount];
    IntObjectMap<byte[]> separators = null;
    for (int page = 0; page < pageCount; page++) {
      fields[getIndex(LOCATION_SECTION, page)] = input.getLong();
      int length = input.getShort();
      byte[] separator = new byte[Math.max(length, RowFormat.HASH_BYTES)];
      input.get(separator, 0, length);
      fields[getIndex(HASH_SECTION, page)] = RowFormat.getLong(separator, 0);
      if (length > RowFormat.HASH_BYTES) {
        separators = separators == null ? new IntObjectHashMap<>() : separators;
        separators.put(page, separator);
      }
    }
    longSeparators = separators;
  }

  private int getIndex(int section, int page) {
    return section * getPageCount() + page;
  }

  private long getLocation(int page) {
    return fields[getIndex(LOCATION_SECTION, page)];
  }

  int getPageCount() {
    return fields.length / SECTION_COUNT;
  }

  long getFrameOffset(int page) {
    return getLocation(page) >>> (LENGTH_BITS + LINE_COUNT_BITS);
  }

  int getPageBytes(int page) {
    return (int) (getLocation(page) >>> LINE_COUNT_BITS) & ((1 << LENGTH_BITS) - 1);
  }

  int getFilterLineCount(int page) {
    return (int) getLocation(page) & ((1 << LINE_COUNT_BITS) - 1);
  }

  long getHandle(int page) {
    return (long) FIELDS.getVolatile(fields, getIndex(HANDLE_SECTION, page));
  }

  /** Returns the previous handle. */
  long replaceHandle(int page, long handle) {
    return (long) FIELDS.getAndSet(fields, getIndex(HANDLE_SECTION, page), handle);
  }

  /** Returns whether {@code page} exists, and its first separator is at most {@code key}. */
  boolean startsAtOrBefore(int page, byte[] key) {
    if (page == getPageCount()) {
      return false;
    }
    int order =
        Long.compareUnsigned(fields[getIndex(HASH_SECTION, page)], RowFormat.getLong(key, 0));
    if (order != 0) {
      return order < 0;
    }
    byte[] separator = longSeparators == null ? null : longSeparators.get(page);
    return separator == null || Arrays.compareUnsigned(separator, key) <= 0;
  }

  /**
   * Returns the page that would hold the ordered {@code key}. Hashes are uniform, so the search
   * starts at the key's share of the pages, and mostly reads one cache line of a large table.
   */
  int findPage(byte[] key) {
    int lastPage = getPageCount() - 1;
    int low = (int) Math.unsignedMultiplyHigh(RowFormat.getLong(key, 0), lastPage + 1);
    int high = low;
    for (int step = 1; low > 0 && !startsAtOrBefore(low, key); step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (int step = 1; startsAtOrBefore(high + 1, key); step *= 2) {
      low = high + 1;
      high = Math.min(lastPage, high + step);
    }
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
