package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A valid {@code SELECT}. */
final class SelectStatement implements PreparedStatement {
  private static final TableColumn LIMIT =
      new TableColumn("[limit]", ColumnType.INT, -1, -1, false);

  private final TableView table;
  private final KeyRestrictions restrictions;
  private final List<ColumnSpec> variables;
  private final List<Integer> partitionKeyIndexes;
  private final List<ColumnSpec> resultColumns = new ArrayList<>();

  /** Empty for {@code COUNT(*)}. */
  private final List<TableColumn> selectedColumns = new ArrayList<>();

  private final @Nullable Operand limit;
  private final boolean reverse;

  /** How many clustering columns order the rows of several partition keys, or 0. */
  private final int mergeColumnCount;

  SelectStatement(Statement.Select select, TableView table) {
    this.table = table;
    addSelectors(select.selectors());
    var markers = new Variables();
    restrictions = KeyRestrictions.create(table, select.where(), markers);
    limit = select.limit() == null ? null : markers.createOperand(table, LIMIT, select.limit());
    variables = markers.listSpecs();
    partitionKeyIndexes = markers.findPartitionKeyIndexes(table);
    Map<TableColumn, Boolean> orderings = new LinkedHashMap<>();
    select
        .orderBy()
        .forEach(
            ordering -> orderings.put(table.getColumn(ordering.column()), ordering.isDescending()));
    reverse = validateOrder(orderings);
    mergeColumnCount =
        orderings.isEmpty() || !restrictions.hasIn(table.partitionColumnCount())
            ? 0
            : List.copyOf(orderings.keySet()).getLast().keyPosition()
                + 1
                - table.partitionColumnCount();
    if (isCount() && restrictions.selectsTable()) {
      throw CqlException.unsupported("COUNT(*) without a partition key");
    }
  }

  private void addSelectors(List<Statement.Selector> selectors) {
    if (selectors.isEmpty()) {
      table.listWildcardColumns().forEach(column -> addColumn(column, column.name()));
    }
    for (Statement.Selector selector : selectors) {
      String name = selector.column();
      if (name != null) {
        addColumn(table.getColumn(name), Objects.requireNonNullElse(selector.alias(), name));
      } else if (selectors.size() == 1) {
        addResultColumn(Objects.requireNonNullElse(selector.alias(), "count"), ColumnType.BIGINT);
      } else {
        throw CqlException.unsupported("COUNT(*) beside another selector");
      }
    }
  }

  private void addColumn(TableColumn column, String name) {
    selectedColumns.add(column);
    addResultColumn(name, column.type());
  }

  private void addResultColumn(String name, ColumnType type) {
    resultColumns.add(table.createSpec(name, resultColumns.size(), WireValues.getRawType(type)));
  }

  /** Returns whether the orderings, true for DESC, are the opposite of the clustering order. */
  private boolean validateOrder(Map<TableColumn, Boolean> orderings) {
    if (!orderings.isEmpty() && restrictions.selectsTable()) {
      throw CqlException.invalid("ORDER BY needs = or IN on the partition key");
    }
    int position = table.partitionColumnCount();
    int reversedCount = 0;
    for (Map.Entry<TableColumn, Boolean> ordering : orderings.entrySet()) {
      TableColumn column = ordering.getKey();
      while (position < column.keyPosition()
          && restrictions.isEqual(table.keyColumns().get(position))) {
        position++;
      }
      if (column.keyPosition() != position++) {
        throw CqlException.invalid(
            "ORDER BY cannot have column %s there: it takes the clustering columns in their order, and may omit those with =",
            column.name());
      }
      reversedCount += ordering.getValue() == column.isDescending() ? 0 : 1;
    }
    if (reversedCount != 0 && reversedCount != orderings.size()) {
      throw CqlException.invalid(
          "ORDER BY must keep the order of all its columns, or reverse that of all");
    }
    return reversedCount != 0;
  }

  @Override
  public Execution bind(QueryOptions options) {
    if (options.consistency == ConsistencyLevel.ANY) {
      throw CqlException.invalid("the consistency level ANY is only for writes");
    }
    List<@Nullable ByteBuffer> values = Variables.orderValues(variables, options);
    List<List<RowRange>> rangesByKey =
        restrictions.selectsTable()
            ? List.of(Collections.nCopies(table.handle().partitionCount(), RowRange.ALL))
            : new KeySelection(restrictions, values).listRanges(reverse);
    long rowLimit = evaluateLimit(values);
    if (mergeColumnCount > 0 && options.pageSize > 0) {
      throw CqlException.unsupported(
          "paging with both ORDER BY and IN on the partition key, and neither does Cassandra; turn paging off, or sort in the application");
    }
    return new SelectExecution(this, rangesByKey, rowLimit, options.pageSize, options.pagingState);
  }

  private long evaluateLimit(List<@Nullable ByteBuffer> values) {
    if (limit == null || limit.isUnsetIn(values)) {
      return Long.MAX_VALUE;
    }
    Object value = limit.evaluate(values);
    if (value instanceof Integer rowCount && rowCount > 0) {
      return rowCount;
    }
    throw CqlException.invalid("LIMIT is %s, expected 1 or more", value);
  }

  TableView getTable() {
    return table;
  }

  List<TableColumn> getSelectedColumns() {
    return selectedColumns;
  }

  boolean isCount() {
    return selectedColumns.isEmpty();
  }

  boolean hasWholeKey() {
    return restrictions.hasWholeKey();
  }

  boolean isReversed() {
    return reverse;
  }

  int getMergeColumnCount() {
    return mergeColumnCount;
  }

  @Override
  public List<ColumnSpec> getVariables() {
    return variables;
  }

  @Override
  public int[] getPartitionKeyIndexes() {
    return partitionKeyIndexes.stream().mapToInt(Integer::intValue).toArray();
  }

  @Override
  public List<ColumnSpec> getResultColumns() {
    return resultColumns;
  }
}
