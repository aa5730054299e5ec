package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.batondb.client.AtomicResult;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write with {@code IF}: the column {@code [applied]}, and after a failed condition
 * also {@code columns} of each row that has a condition and exists.
 */
record ConditionResult(TableView table, List<TableColumn> columns) {
  StatementResult.Rows createRows(AtomicResult result) {
    List<Map<String, @Nullable Object>> currentRows = result.currentRows();
    List<TableColumn> shown = currentRows.isEmpty() ? List.of() : columns;
    var specs = new ArrayList<ColumnSpec>();
    specs.add(table.createSpec("[applied]", 0, WireValues.getRawType(ColumnType.BOOLEAN)));
    shown.forEach(column ->
        specs.add(
            table.createSpec(column.name(), specs.size(), WireValues.getRawType(column.type()))));
    var rows = new RowBuffer();
    for (int index = 0; index < Math.max(1, currentRows.size()); index++) {
      rows.addCell(WireValues.encode(ColumnType.BOOLEAN, result.applied()));
      for (TableColumn column : shown) {
        Object value = currentRows.get(index).get(column.name());
        rows.addCell(value == null ? null : WireValues.encode(column.type(), value));
      }
      rows.endRow();
    }
    return new StatementResult.Rows(specs, rows, null);
  }
}
