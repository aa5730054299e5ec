package io.batondb.cql.statement;

import io.batondb.cql.syntax.CqlException;
import io.batondb.protocol.schema.ColumnType;

/**
 * A column with its role in the table.
 *
 * @param index in the schema, and so in an array of a row's values
 * @param keyPosition counts the partition key and then the clustering columns; -1 for any other
 */
record TableColumn(String name, ColumnType type, int index, int keyPosition, boolean isDescending) {
  boolean isKey() {
    return keyPosition >= 0;
  }

  /** Returns {@code refusal} with this column in its message. */
  CqlException describeRefusal(CqlException refusal) {
    return new CqlException(
        refusal.getCode(), "column %s (%s): %s".formatted(name, type, refusal.getMessage()));
  }
}
