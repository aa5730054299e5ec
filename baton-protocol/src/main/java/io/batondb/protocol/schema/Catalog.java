package io.batondb.protocol.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Feature;
import io.batondb.protocol.PairDocument;
import io.batondb.protocol.Unmodifiable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a pair. Both clusters share it.
 *
 * @param version the role store's version of this document
 * @param featureLevel the level up to which formats may be written in the pair
 * @param droppedTables those that can be restored. Replicas keep and copy their rows, but take no
 *     read or write for them.
 * @param backup null unless a backup is running
 * @param lastBackupLocation that of the running backup, or else of the last one
 * @param keyspaces those that CQL has created; see {@link #listKeyspaces}
 */
public record Catalog(
    String pairId,
    long version,
    int nextTableId,
    List<Table> tables,
    int featureLevel,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Table> droppedTables,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupSettings backup,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupLocation lastBackupLocation,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keyspaces)
    implements PairDocument {
  public Catalog {
    tables = Unmodifiable.copyList(tables);
    droppedTables = droppedTables == null ? List.of() : Unmodifiable.copyList(droppedTables);
    keyspaces = keyspaces == null ? List.of() : Unmodifiable.copyList(keyspaces);
    // The documents of releases up to 39e52b9 have no level.
    featureLevel = Math.max(featureLevel, Feature.BASE.level());
  }

  /** Creates a catalog of the first feature level. */
  public Catalog(String pairId, long version, int nextTableId, List<Table> tables) {
    this(
        pairId,
        version,
        nextTableId,
        tables,
        Feature.BASE.level(),
        List.of(),
        null,
        null,
        List.of());
  }

  /** Creates a catalog of live and dropped tables. */
  public static Catalog ofAllTables(
      String pairId,
      long version,
      int nextTableId,
      Collection<Table> allTables,
      int featureLevel,
      @Nullable BackupSettings backup,
      @Nullable BackupLocation lastBackupLocation,
      List<String> keyspaces) {
    return new Catalog(
        pairId,
        version,
        nextTableId,
        allTables.stream().filter(table -> table.drop() == null).toList(),
        featureLevel,
        allTables.stream().filter(table -> table.drop() != null).toList(),
        backup,
        lastBackupLocation,
        keyspaces);
  }

  /** Returns the created keyspaces, the default one, and those that the names of tables imply. */
  public SortedSet<String> listKeyspaces() {
    var names = new TreeSet<>(keyspaces);
    names.add(QualifiedName.DEFAULT_KEYSPACE);
    tables.forEach(table -> names.add(QualifiedName.fromCatalogName(table.name()).keyspace()));
    return names;
  }

  /** Returns the live and the dropped tables. */
  public List<Table> listAllTables() {
    return Stream.concat(tables.stream(), droppedTables.stream()).toList();
  }

  /** Returns the dropped table {@code name} that was dropped last, or throws NOT_FOUND. */
  public Table getDroppedTable(String name) {
    return droppedTables.stream()
        .filter(table -> table.name().equals(name))
        .max(Comparator.comparingLong(Table::changedVersion))
        .orElseThrow(() ->
            new BatonException(
                ErrorCode.NOT_FOUND,
                "no dropped table %s is kept; see 'baton table list --dropped' and 'baton history'"
                    .formatted(Diagnostics.describeValue(name))));
  }

  /** Returns the next version, at {@code level}. */
  public Catalog withFeatureLevel(int level) {
    return new Catalog(
        pairId,
        version + 1,
        nextTableId,
        tables,
        level,
        droppedTables,
        backup,
        lastBackupLocation,
        keyspaces);
  }

  public @Nullable Table findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst().orElse(null);
  }

  public @Nullable Table findTable(int id) {
    return tables.stream().filter(table -> table.id() == id).findFirst().orElse(null);
  }

  /** Returns the table {@code name}, or throws NOT_FOUND. */
  public Table getTable(String name) {
    return Optional.ofNullable(findTable(name)).orElseThrow(() -> createNotFound(name));
  }

  /** Returns the table {@code id}, or throws NOT_FOUND. */
  public Table getTable(int id) {
    return Optional.ofNullable(findTable(id))
        .orElseThrow(
            () -> new BatonException(ErrorCode.NOT_FOUND, "tableId=" + id + " does not exist"));
  }

  public static BatonException createNotFound(String name) {
    return new BatonException(
        ErrorCode.NOT_FOUND, "table %s does not exist".formatted(Diagnostics.describeValue(name)));
  }
}
