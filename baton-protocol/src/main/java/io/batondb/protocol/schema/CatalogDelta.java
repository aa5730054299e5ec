package io.batondb.protocol.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.PairDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a catalog of any version from {@code baseVersion} on to {@code version}.
 *
 * @param createdTables also those with another change than a new column
 * @param droppedTableIds those of the purged tables
 * @param keyspaces all of {@link Catalog#keyspaces}
 */
public record CatalogDelta(
    String pairId,
    long baseVersion,
    long version,
    int nextTableId,
    List<Table> createdTables,
    List<AddedColumns> addedColumns,
    List<Integer> droppedTableIds,
    int featureLevel,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupSettings backup,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupLocation lastBackupLocation,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keyspaces)
    implements PairDocument {

  public CatalogDelta {
    keyspaces = keyspaces == null ? List.of() : keyspaces;
  }

  /** The columns of a table from {@code firstIndex} on. */
  public record AddedColumns(int tableId, int firstIndex, List<Column> columns) {
    private Table applyTo(Table table) {
      TableSchema schema = table.schema();
      var allColumns = new ArrayList<>(schema.columns().subList(0, firstIndex));
      allColumns.addAll(columns);
      return table.withSchema(schema.withColumns(allColumns));
    }
  }

  public static CatalogDelta between(Catalog base, Catalog next) {
    Map<Integer, Table> baseTables = indexTables(base);
    Map<Integer, Table> nextTables = indexTables(next);
    var createdTables = new ArrayList<Table>();
    var addedColumns = new ArrayList<AddedColumns>();
    for (Table table : nextTables.values()) {
      Table previous = baseTables.get(table.id());
      List<Column> columns = table.schema().columns();
      if (previous == null || table.changedVersion() > base.version()) {
        createdTables.add(table);
      } else if (previous.schema().columns().size() < columns.size()) {
        int firstIndex = previous.schema().columns().size();
        addedColumns.add(
            new AddedColumns(
                table.id(), firstIndex, List.copyOf(columns.subList(firstIndex, columns.size()))));
      }
    }
    // A version in between may have a table that neither end has.
    List<Integer> droppedTableIds =
        IntStream.concat(
                baseTables.keySet().stream().mapToInt(Integer::intValue),
                IntStream.range(base.nextTableId(), next.nextTableId()))
            .filter(id -> !nextTables.containsKey(id))
            .boxed()
            .toList();
    return new CatalogDelta(
        next.pairId(),
        base.version(),
        next.version(),
        next.nextTableId(),
        createdTables,
        addedColumns,
        droppedTableIds,
        next.featureLevel(),
        next.backup(),
        next.lastBackupLocation(),
        next.keyspaces());
  }

  public boolean appliesTo(long catalogVersion) {
    return baseVersion <= catalogVersion && catalogVersion < version;
  }

  /** Requires {@link #appliesTo}. */
  public Catalog applyTo(Catalog catalog) {
    Map<Integer, Table> tables = indexTables(catalog);
    droppedTableIds.forEach(tables::remove);
    createdTables.forEach(table -> tables.put(table.id(), table));
    addedColumns.forEach(
        added -> tables.computeIfPresent(added.tableId(), (id, table) -> added.applyTo(table)));
    return Catalog.ofAllTables(
        pairId,
        version,
        nextTableId,
        tables.values(),
        featureLevel,
        backup,
        lastBackupLocation,
        keyspaces);
  }

  private static Map<Integer, Table> indexTables(Catalog catalog) {
    var tables = new TreeMap<Integer, Table>();
    catalog.listAllTables().forEach(table -> tables.put(table.id(), table));
    return tables;
  }
}
