package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.RawType;
import io.batondb.client.TableHandle;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.TableName;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * A table as CQL sees it.
 *
 * @param columns in the order of the schema
 * @param keyColumns the {@code partitionColumnCount} partition key columns, and then the clustering
 *     columns
 */
record TableView(
    TableName name,
    TableHandle handle,
    List<TableColumn> columns,
    List<TableColumn> keyColumns,
    int partitionColumnCount) {
  /** The statements of a table share its columns, of which it may have a thousand. */
  private static final Map<RowCodec, List<TableColumn>> COLUMNS =
      Collections.synchronizedMap(new WeakHashMap<>());

  static TableView create(TableName name, TableHandle handle) {
    RowCodec codec = handle.codec();
    List<TableColumn> columns = COLUMNS.computeIfAbsent(codec, TableView::createColumns);
    return new TableView(
        name,
        handle,
        columns,
        codec.getKeyColumns().stream()
            .map(key -> columns.get(codec.getColumnIndex(key.name())))
            .toList(),
        codec.getPartitionColumns().size());
  }

  private static List<TableColumn> createColumns(RowCodec codec) {
    TableSchema schema = codec.getSchema();
    List<Column> keys = codec.getKeyColumns();
    var columns = new ArrayList<TableColumn>();
    for (Column column : schema.columns()) {
      columns.add(
          new TableColumn(
              column.name(),
              column.type(),
              columns.size(),
              keys.indexOf(column),
              schema.descending().contains(column.name())));
    }
    return List.copyOf(columns);
  }

  RowCodec getCodec() {
    return handle.codec();
  }

  TableColumn getColumn(String columnName) {
    if (!getCodec().hasColumn(columnName)) {
      // Drivers and migration tools recognize this beginning.
      throw CqlException.invalid(
          "Undefined column name %s; table %s has %s",
          Diagnostics.describeValue(columnName),
          name,
          Diagnostics.describeNames(columns, TableColumn::name));
    }
    return columns.get(getCodec().getColumnIndex(columnName));
  }

  /** Returns the columns of {@code *}: the key, and then the others by name. */
  List<TableColumn> listWildcardColumns() {
    return Stream.concat(
            keyColumns.stream(),
            columns.stream()
                .filter(column -> !column.isKey())
                .sorted(Comparator.comparing(TableColumn::name)))
        .toList();
  }

  ColumnSpec createSpec(String specName, int index, RawType type) {
    return new ColumnSpec(name.keyspace(), name.name(), specName, index, type);
  }
}
