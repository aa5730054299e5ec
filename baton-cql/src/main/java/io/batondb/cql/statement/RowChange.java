package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.util.Bytes;
import io.batondb.client.Condition;
import io.batondb.client.RowWrite;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.message.RowCondition.Presence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the statements of one request do to one row. Cassandra gives them one timestamp, so their
 * order does not matter: a delete beats a write, null beats a value, and the value with the higher
 * serialized bytes beats another.
 */
final class RowChange {
  private final Map<String, @Nullable Object> key;
  private final Map<String, @Nullable Object> cells = new HashMap<>();
  private final List<Condition.Comparison> comparisons = new ArrayList<>(0);
  private Presence presence = Presence.ANY;
  private boolean isInserted;
  private boolean isDeleted;

  RowChange(Map<String, @Nullable Object> key) {
    this.key = key;
  }

  /** Makes the row exist even if all its other columns are null. */
  void insertRow() {
    isInserted = true;
  }

  void deleteRow() {
    isDeleted = true;
  }

  void setCell(TableColumn column, @Nullable Object value) {
    Object other = cells.get(column.name());
    if (value == null
        || !cells.containsKey(column.name())
        || (other != null
            && Arrays.compareUnsigned(serializeValue(column, value), serializeValue(column, other))
                > 0)) {
      cells.put(column.name(), value);
    }
  }

  private static byte[] serializeValue(TableColumn column, Object value) {
    return Bytes.getArray(WireValues.encode(column.type(), value));
  }

  /** Adds the {@code IF} of a statement, which has a presence, comparisons or neither. */
  void addCondition(Presence required, List<Condition.Comparison> added) {
    boolean conflicts =
        required == Presence.ANY
            ? !added.isEmpty() && presence != Presence.ANY
            : !comparisons.isEmpty() || (presence != Presence.ANY && presence != required);
    if (conflicts) {
      throw CqlException.invalid(
          "the statements for one row can have only one of IF EXISTS, IF NOT EXISTS and conditions on columns");
    }
    presence = required == Presence.ANY ? presence : required;
    comparisons.addAll(added);
  }

  boolean hasCondition() {
    return presence != Presence.ANY || !comparisons.isEmpty();
  }

  /** An update whose values are all unset has none. */
  boolean hasEffect() {
    return isInserted || isDeleted || !cells.isEmpty() || hasCondition();
  }

  boolean isDeletedAndWritten() {
    return isDeleted && (isInserted || !cells.isEmpty());
  }

  /** Returns whether the result is independent of the current row of {@code table}. */
  boolean isBlind(TableView table) {
    return !hasCondition()
        && (isDeleted || (isInserted && key.size() + cells.size() == table.columns().size()));
  }

  RowWrite toWrite() {
    var condition = new Condition(presence, null, Map.of(), comparisons);
    if (isDeleted) {
      return new RowWrite(RowWrite.Kind.DELETE, key, condition);
    }
    var row = new HashMap<>(cells);
    row.putAll(key);
    return new RowWrite(
        isInserted ? RowWrite.Kind.PATCH : RowWrite.Kind.IMPLICIT_PATCH, row, condition);
  }
}
