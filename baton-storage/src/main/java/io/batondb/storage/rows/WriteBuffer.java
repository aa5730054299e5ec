package io.batondb.storage.rows;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The mutations of one keyspace that will be flushed together. Its segments share it, so that the
 * cost of a row does not depend on the number of tables.
 *
 * <p>The owner thread only appends. Indexing and sorting are left to the threads that read or
 * flush, which share the results.
 */
final class WriteBuffer {
  /**
   * A look-up that meets more unsorted rows than this in its bucket sorts the buffer, which keeps
   * hot keys cheap.
   */
  private static final int MAX_UNSORTED_LOOKUP_ROWS = 128;

  private final long flushNumber;
  private final RowArena arena;
  private final HashIndex index;
  private final IdSet tableIds = new IdSet();
  private final IdSet tableIdsWithDeletes = new IdSet();
  private volatile SortedPrefix sortedPrefix;

  /** The first {@code rowCount} rows of the arena. */
  private record SortedPrefix(int rowCount, SortedRows rows) {}

  WriteBuffer(long flushNumber, ChunkPool pool) {
    this.flushNumber = flushNumber;
    arena = new RowArena(pool);
    index = new HashIndex(arena);
    sortedPrefix = new SortedPrefix(0, SortedRows.sortRows(arena, new int[0]));
  }

  long getFlushNumber() {
    return flushNumber;
  }

  /** Returns whether {@code tableId} is new to this buffer. Only the owner thread calls this. */
  boolean addTable(int tableId) {
    return !tableIds.containsId(tableId) && tableIds.add((long) tableId);
  }

  /** Records a delete or a removal. Only the owner thread calls this. */
  void recordDelete(int tableId) {
    if (!hasDeletes(tableId)) {
      tableIdsWithDeletes.add((long) tableId);
    }
  }

  boolean hasDeletes(int tableId) {
    return tableIdsWithDeletes.containsId(tableId);
  }

  RowArena getArena() {
    return arena;
  }

  /**
   * Adds at least the current mutations in {@code interval} to {@code selection}, the older ones
   * first.
   */
  void selectRows(KeyInterval interval, List<SortedRows> selection) {
    SortedPrefix prefix = sortedPrefix;
    int[] unsortedRows =
        interval.singlePartitionKey()
            ? index.findRows(interval.getHash(), prefix.rowCount(), MAX_UNSORTED_LOOKUP_ROWS)
            : null;
    SortedRows sortedRows = unsortedRows == null ? sortAllRows() : prefix.rows();
    if (!sortedRows.isEmpty()) {
      selection.add(sortedRows);
    }
    if (unsortedRows != null && unsortedRows.length > 0) {
      selection.add(SortedRows.sortRows(arena, unsortedRows));
    }
  }

  synchronized SortedRows sortAllRows() {
    SortedPrefix prefix = sortedPrefix;
    int rowCount = arena.getRowCount();
    if (rowCount == prefix.rowCount()) {
      return prefix.rows();
    }
    SortedRows rows =
        prefix
            .rows()
            .mergeWith(
                SortedRows.sortRows(arena, IntStream.range(prefix.rowCount(), rowCount).toArray()));
    sortedPrefix = new SortedPrefix(rowCount, rows);
    return rows;
  }
}
