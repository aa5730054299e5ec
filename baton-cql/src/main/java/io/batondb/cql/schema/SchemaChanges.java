package io.batondb.cql.schema;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.response.error.AlreadyExists;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import io.batondb.client.Futures;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.syntax.TableName;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.Permission;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one schema statement as the administrative requests that the commands send, in the name of
 * {@code caller}. A statement that takes several of them is not atomic.
 */
public record SchemaChanges(Router router, Caller caller, long deadlineNanos) {
  private static final Message UNCHANGED =
      com.datastax.oss.protocol.internal.response.result.Void.INSTANCE;

  /** Returns the name in the catalog. */
  public static String toCatalogName(TableName table) {
    var name = new QualifiedName(table.keyspace(), table.name());
    if (!QualifiedName.fromCatalogName(name.toCatalogName()).equals(name)) {
      throw CqlException.invalid("table %s does not exist, and cannot have that name", table);
    }
    return name.toCatalogName();
  }

  public CompletableFuture<SchemaResult> runStatement(Statement statement) {
    if (!caller.hasPermission(Permission.ADMIN)) {
      throw caller.createRefusal(Permission.ADMIN, "a change of the schema");
    }
    return Futures.callAdmin(router, new AdminRequest.GetCatalog(), Catalog.class, deadlineNanos)
        .thenCompose(catalog ->
            switch (statement) {
              case Statement.CreateKeyspace create -> createKeyspace(create, catalog);
              case Statement.AlterKeyspace alter -> alterKeyspace(alter, catalog);
              case Statement.DropKeyspace drop -> dropKeyspace(drop, catalog);
              case Statement.CreateTable create -> createTable(create, catalog);
              case Statement.AddColumns add -> addColumns(add, catalog);
              case Statement.AlterTableOptions alter -> alterOptions(alter, catalog);
              case Statement.DropTable drop -> dropTable(drop, catalog);
              default ->
                  throw new IllegalArgumentException(
                      "statement=" + statement + " changes no schema");
            });
  }

  private CompletableFuture<SchemaResult> createKeyspace(
      Statement.CreateKeyspace create, Catalog catalog) {
    List<String> warnings = Options.validateKeyspaceOptions(create.options(), true);
    String name = create.keyspace();
    if (catalog.listKeyspaces().contains(name)) {
      return respond(
          create.ifNotExists()
              ? UNCHANGED
              : new AlreadyExists("keyspace " + name + " exists", name, ""),
          List.of());
    }
    return applyChange(new AdminRequest.CreateKeyspace(name))
        .thenApply(_ -> new SchemaResult(describeChange(SchemaChangeType.CREATED, name), warnings));
  }

  private CompletableFuture<SchemaResult> alterKeyspace(
      Statement.AlterKeyspace alter, Catalog catalog) {
    List<String> warnings = Options.validateKeyspaceOptions(alter.options(), false);
    return respond(
        UNCHANGED, hasKeyspace(catalog, alter.keyspace(), alter.ifExists()) ? warnings : List.of());
  }

  private CompletableFuture<SchemaResult> dropKeyspace(
      Statement.DropKeyspace drop, Catalog catalog) {
    String name = drop.keyspace();
    if (!hasKeyspace(catalog, name, drop.ifExists())) {
      return respond(UNCHANGED, List.of());
    }
    if (name.equals(QualifiedName.DEFAULT_KEYSPACE)) {
      throw CqlException.invalid("keyspace %s cannot be dropped; drop its tables one by one", name);
    }
    return applyChanges(
            catalog.tables().stream()
                .filter(
                    table -> QualifiedName.fromCatalogName(table.name()).keyspace().equals(name))
                .map(SchemaChanges::createDrop)
                .toList())
        .thenCompose(_ -> applyChange(new AdminRequest.DropKeyspace(name)))
        .thenApply(
            _ -> new SchemaResult(describeChange(SchemaChangeType.DROPPED, name), List.of()));
  }

  private CompletableFuture<SchemaResult> createTable(
      Statement.CreateTable create, Catalog catalog) {
    TableName name = create.table();
    List<String> warnings = Options.validateTableOptions(create.options());
    hasKeyspace(catalog, name.keyspace(), false);
    if (!name.name().matches("\\w+")) {
      throw CqlException.configuration(
          "the name of table %s must have only ASCII letters, digits and '_'", name);
    }
    TableSchema schema = createSchema(create);
    Message ifPresent =
        create.ifNotExists()
            ? UNCHANGED
            : new AlreadyExists("table " + name + " exists", name.keyspace(), name.name());
    if (catalog.findTable(toCatalogName(name)) != null) {
      return respond(ifPresent, List.of());
    }
    return applyChange(new AdminRequest.CreateTable(toCatalogName(name), schema))
        .thenApply(_ -> new SchemaResult(describeChange(SchemaChangeType.CREATED, name), warnings))
        .exceptionallyCompose(failure ->
            Futures.unwrapFailure(failure) instanceof BatonException refusal
                    && refusal.getCode() == ErrorCode.CONFLICT
                ? respond(ifPresent, List.of())
                : CompletableFuture.failedFuture(failure));
  }

  private static TableSchema createSchema(Statement.CreateTable create) {
    List<String> ordered =
        create.clusteringOrder().stream().map(Statement.Ordering::column).toList();
    List<String> key = create.clusteringKey();
    if (ordered.size() > key.size() || !ordered.equals(key.subList(0, ordered.size()))) {
      throw CqlException.invalid(
          "CLUSTERING ORDER BY %s must list the clustering columns %s, in that order",
          ordered, key);
    }
    // A name with a comma would be read as two columns.
    create.partitionKey().forEach(column -> Names.validate("column", column));
    var schema =
        new TableSchema(
                create.columns(),
                String.join(",", create.partitionKey()),
                key,
                Options.parseTtl(create.options()),
                null)
            .withDescending(
                create.clusteringOrder().stream()
                    .filter(Statement.Ordering::isDescending)
                    .map(Statement.Ordering::column)
                    .toList());
    return new RowCodec(schema).getSchema();
  }

  private CompletableFuture<SchemaResult> addColumns(Statement.AddColumns add, Catalog catalog) {
    Table table = findTable(catalog, add.table(), add.ifExists());
    if (table == null) {
      return respond(UNCHANGED, List.of());
    }
    var columns = new ArrayList<>(table.schema().columns());
    var changes = new ArrayList<AdminRequest.Change>();
    for (Column column : add.columns()) {
      if (columns.stream().noneMatch(existing -> existing.name().equals(column.name()))) {
        columns.add(column);
        changes.add(new AdminRequest.AddColumn(table.id(), column));
        // Validates every column before the first is added.
        columns =
            new ArrayList<>(
                new RowCodec(table.schema().withColumns(columns)).getSchema().columns());
      } else if (!add.ifNotExists()) {
        throw CqlException.invalid("Column with name '%s' already exists", column.name());
      }
    }
    return changes.isEmpty()
        ? respond(UNCHANGED, List.of())
        : applyChanges(changes)
            .thenApply(_ ->
                new SchemaResult(describeChange(SchemaChangeType.UPDATED, add.table()), List.of()));
  }

  private CompletableFuture<SchemaResult> alterOptions(
      Statement.AlterTableOptions alter, Catalog catalog) {
    List<String> warnings = Options.validateTableOptions(alter.options());
    Table table = findTable(catalog, alter.table(), alter.ifExists());
    if (table != null
        && alter.options().containsKey(Options.TTL)
        && !Objects.equals(Options.parseTtl(alter.options()), table.schema().ttl())) {
      throw CqlException.unsupported(
          "a change of "
              + Options.TTL
              + "; 'baton table set-ttl' changes it for the existing rows too");
    }
    return respond(UNCHANGED, warnings);
  }

  private CompletableFuture<SchemaResult> dropTable(Statement.DropTable drop, Catalog catalog) {
    Table table = findTable(catalog, drop.table(), drop.ifExists());
    return table == null
        ? respond(UNCHANGED, List.of())
        : applyChange(createDrop(table))
            .thenApply(_ ->
                new SchemaResult(
                    describeChange(SchemaChangeType.DROPPED, drop.table()), List.of()));
  }

  private static AdminRequest.Change createDrop(Table table) {
    return new AdminRequest.DropTable(table.id(), Limits.DEFAULT_DROPPED_TABLE_KEEP.toMillis());
  }

  /** Throws if the keyspace is a system keyspace, or is missing without {@code mayBeMissing}. */
  private static boolean hasKeyspace(Catalog catalog, String name, boolean mayBeMissing) {
    requireUserKeyspace(name);
    boolean exists = catalog.listKeyspaces().contains(name);
    if (!exists && !mayBeMissing) {
      throw CqlException.invalid("Keyspace '%s' doesn't exist", name);
    }
    return exists;
  }

  /** Throws FORBIDDEN for a system keyspace. */
  public static void requireUserKeyspace(String name) {
    if (QualifiedName.SYSTEM_KEYSPACES.contains(name)) {
      throw new BatonException(ErrorCode.FORBIDDEN, "keyspace " + name + " cannot be modified");
    }
  }

  private static @Nullable Table findTable(Catalog catalog, TableName name, boolean mayBeMissing) {
    requireUserKeyspace(name.keyspace());
    Table table = catalog.findTable(toCatalogName(name));
    if (table == null && !mayBeMissing) {
      throw CqlException.invalid("Table '%s' doesn't exist", name);
    }
    return table;
  }

  private CompletableFuture<Void> applyChanges(List<AdminRequest.Change> changes) {
    return CompletableFuture.allOf(
        changes.stream().map(this::applyChange).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Catalog> applyChange(AdminRequest.Change change) {
    return Futures.callAdmin(
        router,
        (AdminRequest) AdminRequest.attributeToCaller(change, caller),
        Catalog.class,
        deadlineNanos);
  }

  private static CompletableFuture<SchemaResult> respond(Message message, List<String> warnings) {
    return CompletableFuture.completedFuture(new SchemaResult(message, warnings));
  }

  private static Message describeChange(String type, String keyspace) {
    return new SchemaChange(type, SchemaChangeTarget.KEYSPACE, keyspace, null, List.of());
  }

  private static Message describeChange(String type, TableName table) {
    return new SchemaChange(
        type, SchemaChangeTarget.TABLE, table.keyspace(), table.name(), List.of());
  }
}
