package io.batondb.storage.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a {@link RowArena} by partition key. Thread-safe.
 *
 * <p>The readers build it, so it costs nothing on the owner thread, or on the five replicas that
 * answer no look-ups.
 */
final class HashIndex {
  private final RowArena arena;

  /** Each bucket is a list from its newest row to its oldest, as row numbers plus 1; 0 ends it. */
  private int[] buckets = new int[1];

  private int[] previousRows = new int[1];
  private int linkedCount;

  HashIndex(RowArena arena) {
    this.arena = arena;
  }

  /**
   * Returns the rows from {@code firstRow} on that have {@code hash}, or null if their bucket has
   * over {@code maxCount}.
   */
  synchronized int @Nullable [] findRows(long hash, int firstRow, int maxCount) {
    linkNewRows();
    int[] rows = new int[0];
    int matchCount = 0;
    int visitedCount = 0;
    for (int row = buckets[getBucket(hash)] - 1; row >= firstRow; row = previousRows[row] - 1) {
      if (++visitedCount > maxCount) {
        return null;
      }
      if (arena.getHash(row) == hash) {
        rows = matchCount < rows.length ? rows : Arrays.copyOf(rows, 2 * matchCount + 8);
        rows[matchCount++] = row;
      }
    }
    return matchCount == rows.length ? rows : Arrays.copyOf(rows, matchCount);
  }

  private void linkNewRows() {
    int rowCount = arena.getRowCount();
    if (rowCount > buckets.length) {
      buckets = new int[Integer.highestOneBit(rowCount - 1) * 2];
      previousRows = new int[buckets.length];
      linkedCount = 0;
    }
    for (; linkedCount < rowCount; linkedCount++) {
      int bucket = getBucket(arena.getHash(linkedCount));
      previousRows[linkedCount] = buckets[bucket];
      buckets[bucket] = linkedCount + 1;
    }
  }

  private int getBucket(long hash) {
    return (int) hash & (buckets.length - 1);
  }
}
