package io.batondb.core.control.admin;

import io.batondb.core.common.TimeSource;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.protocol.schema.TtlChanges;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes from a catalog to its next version. A change that has been made already does
 * nothing, and so does one that throws.
 */
final class CatalogEditor {
  private static final int MAX_TTL_CHANGE_COUNT = 256;
  private static final int MAX_KEYSPACE_COUNT = 256;

  private final Catalog stored;

  /** Includes the dropped tables that can still be restored. */
  private final Map<Integer, Table> tablesById = new TreeMap<>();

  private final Map<String, Table> liveTablesByName = new HashMap<>();
  private final SortedSet<String> keyspaces;
  private int nextTableId;
  private int editCount;
  private @Nullable BackupSettings backup;

  /** The encoded size, within a few bytes; 0 until the first edit. */
  private long byteCount;

  CatalogEditor(Catalog stored) {
    this.stored = stored;
    nextTableId = stored.nextTableId();
    backup = stored.backup();
    keyspaces = new TreeSet<>(stored.keyspaces());
    stored.listAllTables().forEach(table -> tablesById.put(table.id(), table));
    stored.tables().forEach(table -> liveTablesByName.put(table.name(), table));
  }

  int getEditCount() {
    return editCount;
  }

  /** {@code timeMillis} tells a backup from when this version applies. */
  Catalog buildCatalog(long timeMillis) {
    return Catalog.ofAllTables(
        stored.pairId(),
        getNextVersion(),
        nextTableId,
        tablesById.values(),
        stored.featureLevel(),
        backup == null
            ? null
            : backup.withTimes(
                backup.startTimeMillis(),
                selectCatalogTime(backup.catalogTimeMillis(), timeMillis)),
        backup == null ? stored.lastBackupLocation() : backup.location(),
        List.copyOf(keyspaces));
  }

  /** The times of the versions never decrease, except after a time from the future. */
  private static long selectCatalogTime(long previousMillis, long timeMillis) {
    return previousMillis - timeMillis > TimeSource.MAX_SKEW_MICROS / 1000
        ? timeMillis
        : Math.max(previousMillis, timeMillis);
  }

  private long getNextVersion() {
    return stored.version() + 1;
  }

  /** Also finds a dropped table. */
  @Nullable Table findTable(int tableId) {
    return tablesById.get(tableId);
  }

  boolean hasLiveTable(String name) {
    return liveTablesByName.containsKey(name);
  }

  void createTable(String name, TableSchema schema, long epoch, long maxTableCount) {
    Names.validate("table", name);
    var table = new Table(nextTableId, name, new RowCodec(schema).getSchema(), epoch);
    Table existing = liveTablesByName.get(name);
    if (existing != null) {
      if (!existing.matchesSchema(schema)) {
        throw BatonException.conflict(
            "table=%s exists with another schema: %s", name, existing.schema().describe());
      }
      return;
    }
    if (liveTablesByName.size() >= maxTableCount) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "table=%s would exceed maxTableCount=%d, which follows from the least heap per replica in the pair; drop a table, raise the heap or add servers"
              .formatted(name, maxTableCount));
    }
    putTable(table);
    nextTableId++;
    while (tablesById.size() > maxTableCount) {
      purgeOldestDroppedTable();
    }
  }

  void createKeyspace(String name) {
    QualifiedName.validateKeyspace(name);
    if (keyspaces.size() >= MAX_KEYSPACE_COUNT && !keyspaces.contains(name)) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "keyspace=%s would exceed the limit of %d keyspaces".formatted(name, MAX_KEYSPACE_COUNT));
    }
    if (keyspaces.add(name)) {
      editCount++;
    }
  }

  void dropKeyspace(String name) {
    QualifiedName.validateKeyspace(name);
    for (String table : liveTablesByName.keySet()) {
      if (QualifiedName.fromCatalogName(table).keyspace().equals(name)) {
        throw BatonException.conflict("keyspace=%s still has table=%s", name, table);
      }
    }
    if (keyspaces.remove(name)) {
      editCount++;
    }
  }

  void addColumn(int tableId, Column column) {
    Table table = getLiveTable(tableId);
    TableSchema schema = table.schema();
    if (schema.columns().contains(column)) {
      return;
    }
    if (schema.columns().stream().anyMatch(existing -> existing.name().equals(column.name()))) {
      throw BatonException.conflict(
          "table=%s has column=%s with another type than %s",
          table.name(), column.name(), column.type());
    }
    var codec =
        new RowCodec(
            schema.withColumns(
                Stream.concat(schema.columns().stream(), Stream.of(column)).toList()));
    putTable(table.withSchema(codec.getSchema()));
  }

  /** See {@link TtlChanges#appendStep}. */
  void setTtl(
      int tableId, @Nullable Long ttlMicros, @Nullable String column, long previousUntilMicros) {
    Table table = getLiveTable(tableId);
    TableSchema schema = table.schema();
    TtlChanges changes = table.ttlChanges();
    if (changes == null && schema.ttl() != null) {
      changes = new TtlChanges(schema.ttl().toNanos() / 1000, schema.ttlColumn(), List.of());
    }
    if (changes != null && column != null && !column.equals(changes.column())) {
      throw BatonException.conflict(
          "the time to live of table=%s counts from %s, which cannot change",
          table.name(), Objects.requireNonNullElse(changes.column(), "the write"));
    }
    TableSchema next =
        ttlMicros == null
            ? schema.withoutTtl()
            : schema.withTtl(
                Duration.of(ttlMicros, ChronoUnit.MICROS),
                changes == null ? column : changes.column());
    if (new RowCodec(next).getSchema().equals(schema)) {
      return;
    }
    if (changes != null && changes.steps().size() >= MAX_TTL_CHANGE_COUNT) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the time to live of table=%s has been changed %d times, which is the limit"
              .formatted(table.name(), MAX_TTL_CHANGE_COUNT));
    }
    putTable(
        table.withTtl(
            next,
            changes == null
                ? new TtlChanges(Objects.requireNonNull(ttlMicros), column, List.of())
                : changes.appendStep(previousUntilMicros, ttlMicros),
            getNextVersion()));
  }

  void setChangeRetention(int tableId, @Nullable Long retentionMillis, long nowMillis) {
    Table table = getLiveTable(tableId);
    Duration retention = retentionMillis == null ? null : Duration.ofMillis(retentionMillis);
    Table next = table.withChangeRetention(retention, nowMillis, getNextVersion());
    if (!new RowCodec(next.schema()).getSchema().equals(table.schema())
        || table.hasFutureFeedStart(nowMillis)) {
      putTable(next);
    }
  }

  /** Hides a live table, whose rows stay until {@code drop} says. */
  void dropTable(int tableId, Table.Drop drop) {
    Table table = tablesById.get(tableId);
    if (table != null && table.drop() == null) {
      // A full catalog must not prevent a drop, so this may exceed the limit by a few bytes.
      replaceTable(table.id(), table.withState(table.name(), drop, getNextVersion()));
    }
  }

  void purgeTable(int tableId) {
    if (tablesById.containsKey(tableId)) {
      replaceTable(tableId, null);
    }
  }

  void purgeDroppedTable(int tableId) {
    Table table = tablesById.get(tableId);
    if (table != null && table.drop() == null) {
      throw BatonException.conflict(
          "tableId=%d has been restored as table=%s", tableId, table.name());
    }
    purgeTable(tableId);
  }

  void undropTable(int tableId, String name) {
    Names.validate("table", name);
    Table table = tablesById.get(tableId);
    if (table == null) {
      throw new BatonException(ErrorCode.NOT_FOUND, "tableId=" + tableId + " has been purged");
    }
    Table namesake = liveTablesByName.get(name);
    if (table.equals(namesake)) {
      return;
    }
    if (table.drop() == null) {
      throw BatonException.conflict(
          "tableId=%d has been restored as table=%s", tableId, table.name());
    }
    if (namesake != null) {
      throw BatonException.conflict(
          "another table=%s exists; drop it first, or pass --as with another name", name);
    }
    putTable(table.withState(name, null, getNextVersion()));
  }

  /** Starts or changes the backup, or stops it if {@code requested} is null. */
  void setBackup(@Nullable BackupSettings requested, long timeMillis) {
    BackupSettings next = null;
    if (requested != null) {
      requested.validate();
      if (backup != null) {
        backup.requireLocation(requested.location());
      }
      next =
          backup == null
              ? requested.withTimes(timeMillis, timeMillis)
              : requested.withTimes(backup.startTimeMillis(), backup.catalogTimeMillis());
    }
    if (!Objects.equals(next, backup)) {
      backup = next;
      editCount++;
    }
  }

  void renameTable(int tableId, String name) {
    Names.validate("table", name);
    Table table = getLiveTable(tableId);
    if (table.name().equals(name)) {
      return;
    }
    if (hasLiveTable(name)) {
      throw BatonException.conflict(
          "another table=%s exists; the rows are in table=%s", name, table.name());
    }
    putTable(table.withState(name, null, getNextVersion()));
  }

  private Table getLiveTable(int tableId) {
    Table table = tablesById.get(tableId);
    if (table == null || table.drop() != null) {
      throw new BatonException(ErrorCode.NOT_FOUND, "tableId=" + tableId + " does not exist");
    }
    return table;
  }

  /** Adds or replaces a live table. Dropped tables yield their space to it. */
  private void putTable(Table table) {
    long nextByteCount =
        getByteCount() + countBytes(table) - countBytes(tablesById.get(table.id()));
    if (nextByteCount > Limits.MAX_CATALOG_BYTES) {
      long liveByteCount =
          nextByteCount
              - streamDroppedTables()
                  .filter(dropped -> dropped.id() != table.id())
                  .mapToLong(CatalogEditor::countBytes)
                  .sum();
      if (liveByteCount > Limits.MAX_CATALOG_BYTES) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "the catalog would have %d bytes; the limit is %d"
                .formatted(liveByteCount, Limits.MAX_CATALOG_BYTES));
      }
    }
    replaceTable(table.id(), table);
    while (byteCount > Limits.MAX_CATALOG_BYTES) {
      purgeOldestDroppedTable();
    }
  }

  private void purgeOldestDroppedTable() {
    purgeTable(
        streamDroppedTables()
            .min(
                Comparator.comparingLong(
                    table -> Objects.requireNonNull(table.drop()).droppedAtMillis()))
            .orElseThrow()
            .id());
  }

  private Stream<Table> streamDroppedTables() {
    return tablesById.values().stream().filter(table -> table.drop() != null);
  }

  private void replaceTable(int tableId, @Nullable Table next) {
    Table previous = next == null ? tablesById.remove(tableId) : tablesById.put(tableId, next);
    byteCount = getByteCount() + countBytes(next) - countBytes(previous);
    if (previous != null && previous.drop() == null) {
      liveTablesByName.remove(previous.name());
    }
    if (next != null && next.drop() == null) {
      liveTablesByName.put(next.name(), next);
    }
    editCount++;
  }

  private long getByteCount() {
    if (byteCount == 0) {
      byteCount = Json.encode(stored).length;
    }
    return byteCount;
  }

  private static long countBytes(@Nullable Table table) {
    return table == null ? 0 : Json.encode(table).length + 1;
  }
}
