package io.batondb.core.port;

import io.batondb.protocol.schema.RowBlock;
import java.util.Collections;
import java.util.List;

/**
 * Committed mutations of one table. Row {@code i} of {@code rows} has stream position {@code
 * firstPosition + i}.
 *
 * @param version the version of each row that has none of its own
 * @param positions empty, or for copied rows, whose {@code firstPosition} is 0, that of each row
 */
public record RowBatch(
    int tableId, long firstPosition, long version, RowBlock rows, List<Long> positions) {
  /** Creates a batch with consecutive positions. */
  public RowBatch(int tableId, long firstPosition, long version, RowBlock rows) {
    this(tableId, firstPosition, version, rows, List.of());
  }

  /** Returns a batch of copied {@code rows} that all have {@code position}. */
  public static RowBatch copyAt(int tableId, RowBlock rows, long position) {
    return new RowBatch(tableId, 0, 0, rows, Collections.nCopies(rows.rowCount(), position));
  }

  public long getPosition(int rowIndex) {
    return firstPosition > 0 || positions.isEmpty()
        ? firstPosition + rowIndex
        : positions.get(rowIndex);
  }
}
