package io.batondb.client;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A write of one row that may depend on the current row with its key.
 *
 * @param row the key columns, and the other columns that the write sets
 */
public record RowWrite(Kind kind, Map<String, ?> row, Condition condition) {
  /** What happens to the columns that {@code row} omits. */
  public enum Kind {
    /** They become null. */
    PUT,
    /** They keep their values. A missing row is created. */
    PATCH,
    /**
     * Like PATCH, but a row that only such writes have written is deleted once all of its non-key
     * columns are null, as after Cassandra's {@code UPDATE}.
     */
    IMPLICIT_PATCH,
    /** The row is deleted. */
    DELETE
  }

  /** Returns the columns that the table must have. */
  Set<String> collectColumns() {
    if (condition.columns().isEmpty() && condition.comparisons().isEmpty()) {
      return row.keySet();
    }
    var columns = new HashSet<>(row.keySet());
    columns.addAll(condition.columns().keySet());
    condition.comparisons().forEach(comparison -> columns.add(comparison.column()));
    return columns;
  }
}
