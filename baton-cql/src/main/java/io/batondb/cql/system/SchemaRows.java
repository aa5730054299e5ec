package io.batondb.cql.system;

import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** The rows of {@code system_schema}. */
final class SchemaRows {
  private static final Map<String, String> REPLICATION =
      Map.of(
          "class",
          "org.apache.cassandra.locator.NetworkTopologyStrategy",
          HostRows.DATA_CENTER,
          "3");

  private SchemaRows() {}

  static UUID createId(Catalog catalog, String subject) {
    return UUID.nameUUIDFromBytes(
        (catalog.pairId() + "/" + subject).getBytes(StandardCharsets.UTF_8));
  }

  static Stream<Map<String, Object>> listKeyspaces(SystemView view) {
    return view.catalog().listKeyspaces().stream()
        .map(name ->
            Map.of("keyspace_name", name, "durable_writes", true, "replication", REPLICATION));
  }

  static Stream<Map<String, Object>> listTables(SystemView view) {
    return streamTables(view)
        .map(table -> {
          Map<String, Object> row = createRow(table);
          Duration ttl = table.schema().ttl();
          row.put("id", createId(view.catalog(), "table/" + table.id()));
          row.put("flags", List.of("compound"));
          row.put("comment", "");
          row.put(
              "default_time_to_live",
              ttl == null ? 0 : Math.clamp(ttl.toSeconds(), 1, Integer.MAX_VALUE));
          // Drivers expect these maps to be present.
          List.of("caching", "compaction", "compression", "extensions")
              .forEach(column -> row.put(column, Map.of()));
          return row;
        });
  }

  static Stream<Map<String, Object>> listColumns(SystemView view) {
    return streamTables(view)
        .flatMap(table ->
            table.schema().columns().stream()
                .sorted(Comparator.comparing(Column::name))
                .map(column -> createColumnRow(table, column)));
  }

  private static Stream<Table> streamTables(SystemView view) {
    return view.catalog().tables().stream().sorted(Comparator.comparing(Table::name));
  }

  private static Map<String, Object> createRow(Table table) {
    var name = QualifiedName.fromCatalogName(table.name());
    return new HashMap<>(Map.of("keyspace_name", name.keyspace(), "table_name", name.table()));
  }

  private static Map<String, Object> createColumnRow(Table table, Column column) {
    TableSchema schema = table.schema();
    int partitionIndex = schema.listPartitionColumns().indexOf(column.name());
    int sortIndex = schema.sortKey().indexOf(column.name());
    Map<String, Object> row = createRow(table);
    row.put("column_name", column.name());
    row.put("column_name_bytes", column.name().getBytes(StandardCharsets.UTF_8));
    row.put("type", column.type().toString());
    row.put(
        "kind", partitionIndex >= 0 ? "partition_key" : sortIndex >= 0 ? "clustering" : "regular");
    row.put("position", Math.max(partitionIndex, sortIndex));
    row.put(
        "clustering_order",
        sortIndex < 0 ? "none" : schema.descending().contains(column.name()) ? "desc" : "asc");
    return row;
  }
}
