package io.batondb.storage.rows;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * An immutable selection of an arena's rows by table id and key, with only the winning mutation of
 * each key.
 *
 * <p>An entry is a row number shifted left by one. Its low bit is set if the key was removed.
 */
final class SortedRows {
  private static final int REMOVED_FLAG = 1;

  /**
   * Sorting packs a row number into the low bits of its hash. The maximum buffer size keeps row
   * numbers below 2^24.
   */
  private static final long ROW_MASK = (1 << 24) - 1;

  private static final int PREFETCH_ROW_COUNT = 32;

  private final RowArena arena;
  private final int[] entries;
  private final int entryCount;

  private SortedRows(RowArena arena, int[] entries, int entryCount) {
    this.arena = arena;
    this.entries = entries;
    this.entryCount = entryCount;
  }

  /** Sorts {@code rows}, and overwrites that array. */
  static SortedRows sortRows(RowArena arena, int[] rows) {
    long[] sortKeys = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      sortKeys[index] = ((long) arena.getTableId(rows[index]) << Integer.SIZE) | rows[index];
    }
    // With one segment the keys ascend already, which takes the sort one pass.
    Arrays.sort(sortKeys);
    var comparer = new EntryComparer(arena);
    int entryCount = 0;
    for (int start = 0, end; start < rows.length; start = end) {
      long tableBits = sortKeys[start] & ~ROW_MASK;
      for (end = start; end < rows.length && (sortKeys[end] & ~ROW_MASK) == tableBits; end++) {
        int row = (int) (sortKeys[end] & ROW_MASK);
        sortKeys[end] = ((arena.getHash(row) ^ Long.MIN_VALUE) & ~ROW_MASK) | row;
      }
      Arrays.sort(sortKeys, start, end);
      entryCount = appendSegment(comparer, sortKeys, start, end, rows, entryCount);
    }
    return new SortedRows(arena, rows, entryCount);
  }

  /** Like {@link #appendGroup}, for the sorted keys of one segment. */
  private static int appendSegment(
      EntryComparer comparer,
      long[] sortKeys,
      int segmentStart,
      int segmentEnd,
      int[] entries,
      int entryCount) {
    int count = entryCount;
    int prefetchedEnd = 0;
    for (int start = segmentStart, end; start < segmentEnd; start = end) {
      end = start + 1;
      while (end < segmentEnd && (sortKeys[end] & ~ROW_MASK) == (sortKeys[start] & ~ROW_MASK)) {
        end++;
      }
      // Only the rows of a group of several are compared.
      if (end - start > 1 && start >= prefetchedEnd) {
        prefetchedEnd = Math.min(start + PREFETCH_ROW_COUNT, segmentEnd);
        comparer
            .arena()
            .prefetchRows(index -> (int) (sortKeys[index] & ROW_MASK), start, prefetchedEnd);
      }
      count = appendGroup(comparer, sortKeys, start, end, entries, count);
    }
    return count;
  }

  /**
   * Appends the entries for {@code sortKeys[start, end)}, whose hash bits are equal, and returns
   * the new entry count.
   */
  private static int appendGroup(
      EntryComparer comparer, long[] sortKeys, int start, int end, int[] entries, int entryCount) {
    boolean ascending = true;
    int groupEnd = entryCount;
    for (int index = start; index < end; index++) {
      int entry = comparer.createEntry((int) (sortKeys[index] & ROW_MASK));
      ascending =
          ascending && (index == start || comparer.compareKeys(entries[groupEnd - 1], entry) < 0);
      entries[groupEnd++] = entry;
    }
    if (ascending) {
      return groupEnd;
    }
    Integer[] group = new Integer[end - start];
    Arrays.setAll(group, index -> entries[entryCount + index]);
    // The sort is stable, so the mutations of one key stay in arrival order.
    Arrays.sort(group, comparer::compareKeys);
    int count = entryCount;
    for (int entry : group) {
      if (count > entryCount && comparer.compareKeys(entries[count - 1], entry) == 0) {
        entries[count - 1] = comparer.combineEntries(entries[count - 1], entry);
      } else {
        entries[count++] = entry;
      }
    }
    return count;
  }

  /** Returns the union with {@code later}, all of whose rows were appended after these. */
  SortedRows mergeWith(SortedRows later) {
    if (entryCount == 0) {
      return later;
    }
    var comparer = new EntryComparer(arena);
    int[] merged = new int[entryCount + later.entryCount];
    int mergedCount = 0;
    int copiedCount = 0;
    for (int laterIndex = 0; laterIndex < later.entryCount; laterIndex++) {
      int entry = later.entries[laterIndex];
      int insertionIndex =
          findFirst(copiedCount, existing -> comparer.compareKeys(existing, entry) >= 0);
      System.arraycopy(entries, copiedCount, merged, mergedCount, insertionIndex - copiedCount);
      mergedCount += insertionIndex - copiedCount;
      copiedCount = insertionIndex;
      boolean sameKey =
          copiedCount < entryCount && comparer.compareKeys(entries[copiedCount], entry) == 0;
      merged[mergedCount++] =
          sameKey ? comparer.combineEntries(entries[copiedCount++], entry) : entry;
    }
    System.arraycopy(entries, copiedCount, merged, mergedCount, entryCount - copiedCount);
    return new SortedRows(arena, merged, mergedCount + entryCount - copiedCount);
  }

  /**
   * Returns the first index from {@code start} whose entry satisfies the monotonic {@code
   * predicate}.
   */
  private int findFirst(int start, IntPredicate predicate) {
    int low = start;
    int high = entryCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(entries[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the first index from {@code start} whose key is not below {@code orderedKey}. */
  private int findBound(int start, int tableId, byte[] orderedKey, StoredRow scratch) {
    long hash = RowFormat.getLong(orderedKey, 0);
    return findFirst(
        start,
        entry -> {
          int order = comparePrefix(arena, entry, tableId, hash);
          return (order != 0 ? order : arena.loadRow(entry >>> 1, scratch).compareKey(orderedKey))
              >= 0;
        });
  }

  private static int comparePrefix(RowArena arena, int entry, int tableId, long hash) {
    int order = Integer.compare(arena.getTableId(entry >>> 1), tableId);
    return order != 0 ? order : Long.compareUnsigned(arena.getHash(entry >>> 1), hash);
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  Cursor openCursor(int tableId, KeyInterval interval) {
    return new Cursor(tableId, interval);
  }

  final class Cursor implements RowCursor {
    private final StoredRow row = new StoredRow();
    private final boolean reverse;
    private int start;
    private int end;
    private int entry;
    private int prefetchedEnd;

    Cursor(int tableId, KeyInterval interval) {
      byte[] upper = interval.upper();
      reverse = interval.reverse();
      start = findBound(0, tableId, interval.lower(), row);
      end =
          upper == null
              ? findFirst(start, entry -> arena.getTableId(entry >>> 1) > tableId)
              : findBound(start, tableId, upper, row);
    }

    @Override
    public boolean advance() {
      if (start == end) {
        return false;
      }
      if (!reverse && start >= prefetchedEnd) {
        prefetchedEnd = Math.min(start + PREFETCH_ROW_COUNT, end);
        arena.prefetchRows(index -> entries[index] >>> 1, start, prefetchedEnd);
      }
      entry = entries[reverse ? --end : start++];
      arena.loadRow(entry >>> 1, row);
      return true;
    }

    @Override
    public StoredRow getRow() {
      return row;
    }

    @Override
    public boolean hidesOlderRows() {
      return (entry & REMOVED_FLAG) != 0;
    }
  }

  /** Compares entries through two reused flyweights. */
  private record EntryComparer(RowArena arena, StoredRow first, StoredRow second) {
    EntryComparer(RowArena arena) {
      this(arena, new StoredRow(), new StoredRow());
    }

    int createEntry(int row) {
      return (row << 1) | (arena.isRemoval(row, first) ? REMOVED_FLAG : 0);
    }

    int compareKeys(int left, int right) {
      int order =
          comparePrefix(arena, left, arena.getTableId(right >>> 1), arena.getHash(right >>> 1));
      return order != 0
          ? order
          : arena.loadRow(left >>> 1, first).compareKey(arena.loadRow(right >>> 1, second));
    }

    /**
     * Returns the entry that has the effect of {@code earlier} followed by {@code later}, both of
     * one key.
     */
    int combineEntries(int earlier, int later) {
      if ((later & REMOVED_FLAG) != 0) {
        return later;
      }
      boolean replaced =
          arena.loadRow(later >>> 1, first).supersedes(arena.loadRow(earlier >>> 1, second));
      return replaced ? later | (earlier & REMOVED_FLAG) : earlier;
    }
  }
}
