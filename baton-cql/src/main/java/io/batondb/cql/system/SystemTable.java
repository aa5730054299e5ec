package io.batondb.cql.system;

import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.TableName;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A table whose rows are computed for each query. A row omits its null columns, and may have others
 * than {@code columns}.
 */
record SystemTable(
    TableName name,
    Map<String, SystemType> columns,
    Function<SystemView, Stream<Map<String, Object>>> listRows) {
  private static final String FUNCTION_KEY = "keyspace_name, argument_types list, return_type, ";

  private static final String TABLE_OPTIONS =
      "id uuid, comment, default_time_to_live int, gc_grace_seconds int, caching map, compaction map, "
          + "compression map, extensions map, bloom_filter_fp_chance double, crc_check_chance double, "
          + "dclocal_read_repair_chance double, read_repair_chance double, max_index_interval int, "
          + "min_index_interval int, memtable_flush_period_in_ms int, speculative_retry";

  private static final String HOST =
      "data_center, host_id uuid, rack, release_version, schema_version uuid, tokens set";

  private static final String COLUMN =
      "keyspace_name, table_name, column_name, clustering_order, column_name_bytes blob, kind, position int, type";

  private static final Map<TableName, SystemTable> TABLES = new LinkedHashMap<>();

  static {
    addTable(
        "system.local",
        "key, bootstrapped, broadcast_address inet, broadcast_port int, cluster_name, cql_version, "
            + "listen_address inet, listen_port int, native_protocol_version, partitioner, rpc_address inet, rpc_port int, "
            + HOST,
        HostRows::listLocal);
    addTable(
        "system.peers",
        "peer inet, preferred_ip inet, rpc_address inet, " + HOST,
        HostRows::listPeers);
    addTable(
        "system.peers_v2",
        "peer inet, peer_port int, native_address inet, native_port int, preferred_ip inet, preferred_port int, "
            + HOST,
        HostRows::listPeers);
    addTable(
        "system_schema.keyspaces",
        "keyspace_name, durable_writes boolean, replication map",
        SchemaRows::listKeyspaces);
    addTable(
        "system_schema.tables",
        "keyspace_name, table_name, flags set, " + TABLE_OPTIONS,
        SchemaRows::listTables);
    addTable("system_schema.columns", COLUMN, SchemaRows::listColumns);
    addEmptyTable(
        "system_schema.aggregates",
        FUNCTION_KEY + "aggregate_name, final_func, initcond, state_func, state_type");
    addEmptyTable(
        "system_schema.functions",
        FUNCTION_KEY
            + "function_name, argument_names list, body, called_on_null_input boolean, language");
    addEmptyTable(
        "system_schema.indexes", "keyspace_name, table_name, index_name, kind, options map");
    addEmptyTable("system_schema.triggers", "keyspace_name, table_name, trigger_name, options map");
    addEmptyTable(
        "system_schema.types", "keyspace_name, type_name, field_names list, field_types list");
    addEmptyTable(
        "system_schema.views",
        "keyspace_name, view_name, base_table_id uuid, base_table_name, include_all_columns boolean, where_clause, "
            + TABLE_OPTIONS);
    addEmptyTable("system_virtual_schema.keyspaces", "keyspace_name");
    addEmptyTable("system_virtual_schema.tables", "keyspace_name, table_name, comment");
    addEmptyTable("system_virtual_schema.columns", COLUMN);
  }

  static SystemTable getTable(TableName name) {
    SystemTable table = TABLES.get(name);
    if (table == null) {
      throw CqlException.invalid("table %s does not exist", name);
    }
    return table;
  }

  private static void addEmptyTable(String name, String definitions) {
    addTable(name, definitions, _ -> Stream.empty());
  }

  /** Each of {@code definitions} is a name, followed by its type unless that is text. */
  private static void addTable(
      String name, String definitions, Function<SystemView, Stream<Map<String, Object>>> listRows) {
    var columns = new LinkedHashMap<String, SystemType>();
    for (String definition : definitions.split(", ", -1)) {
      String[] words = definition.split(" ", -1);
      columns.put(
          words[0],
          words.length == 1
              ? SystemType.TEXT
              : SystemType.valueOf(words[1].toUpperCase(Locale.ROOT)));
    }
    String[] parts = name.split("\\.", -1);
    var tableName = new TableName(parts[0], parts[1]);
    TABLES.put(tableName, new SystemTable(tableName, columns, listRows));
  }

  SystemType getType(String column) {
    SystemType type = columns.get(column);
    if (type == null) {
      throw CqlException.invalid("Undefined column name %s in table %s", column, name);
    }
    return type;
  }
}
