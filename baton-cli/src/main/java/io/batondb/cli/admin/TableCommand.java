package io.batondb.cli.admin;

import io.batondb.cli.Durations;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.TextTable;
import io.batondb.client.ClientCore;
import io.batondb.format.TableDescription;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.DurationFormat;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code baton table}. */
@Command(
    name = "table",
    description = "Creates, lists, changes and drops tables.",
    synopsisSubcommandLabel = "COMMAND")
public final class TableCommand {
  /** The options of {@code create}. */
  static final class SchemaOptions {
    @Option(
        names = "--columns",
        required = true,
        split = ",",
        paramLabel = "NAME:TYPE",
        converter = ColumnConverter.class,
        description =
            "The types are text, ascii, bigint, int, smallint, double, float, boolean, timestamp, date, uuid, timeuuid and blob.")
    List<Column> columns = new ArrayList<>();

    @Option(
        names = "--partition-key",
        required = true,
        paramLabel = "COLUMN[,COLUMN...]",
        description = "The columns that select a row's partition.")
    String partitionKey = "";

    @Option(
        names = "--sort-key",
        split = ",",
        paramLabel = "COLUMN",
        description = "The columns that order the rows of one partition key.")
    List<String> sortKey = new ArrayList<>();

    @Option(
        names = "--descending",
        split = ",",
        paramLabel = "COLUMN",
        description = "The sort key columns whose highest value comes first.")
    List<String> descending = new ArrayList<>();

    @Option(
        names = "--ttl",
        paramLabel = "DURATION",
        description = "Rows expire this long after they were written.")
    @Nullable Duration ttl;

    @Option(
        names = "--ttl-column",
        paramLabel = "COLUMN",
        description = "Counts --ttl from this timestamp column instead. A null never expires.")
    @Nullable String ttlColumn;

    @Option(
        names = "--version-column",
        paramLabel = "COLUMN",
        description = "Of two rows with one key, the one with the later time in this column stays.")
    @Nullable String versionColumn;

    @Option(
        names = "--change-retention",
        paramLabel = "DURATION",
        description = "Gives the table a change feed, which keeps each change for this long.")
    @Nullable Duration changeRetention;

    TableSchema createSchema() {
      return new RowCodec(
              new TableSchema(
                  columns,
                  partitionKey,
                  sortKey,
                  ttl,
                  ttlColumn,
                  versionColumn,
                  descending,
                  changeRetention))
          .getSchema();
    }
  }

  /** Parses {@code NAME:TYPE}. */
  static final class ColumnConverter implements ITypeConverter<Column> {
    @Override
    public Column convert(String text) {
      String[] parts = text.split(":", -1);
      for (ColumnType type : ColumnType.values()) {
        if (parts.length == 2 && type.toString().equalsIgnoreCase(parts[1].strip())) {
          return new Column(parts[0].strip(), type);
        }
      }
      throw new TypeConversionException(
          "'%s' is not NAME:TYPE with a type from %s"
              .formatted(text, List.of(ColumnType.values())));
    }
  }

  @Command(name = "create", description = "Creates a table, unless it exists with the same schema.")
  void createTable(
      @Parameters(paramLabel = "TABLE") String name,
      @Mixin SchemaOptions options,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    TableSchema schema =
        output.parseUsage(() -> {
          Names.validate("table", name);
          return options.createSchema();
        });
    try (PairSession session = connection.openSession()) {
      printTable(session.call(client -> client.createTable(name, schema)), output);
    }
  }

  @Command(name = "list", description = "Lists the tables.")
  void listTables(
      @Option(names = "--dropped", description = "Lists the dropped tables that can be restored.")
          boolean dropped,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      if (dropped) {
        printDroppedTables(session.call(ClientCore::listDroppedTables), output);
        return;
      }
      List<Table> tables =
          session.call(ClientCore::listTables).stream()
              .sorted(Comparator.comparing(Table::name))
              .toList();
      var text = new TextTable("TABLE", "COLUMNS", "PARTITION KEY", "SORT KEY");
      tables.forEach(table ->
          text.addRow(
              table.name(),
              table.schema().columns().size(),
              table.schema().partitionKey(),
              String.join(",", table.schema().sortKey())));
      output.printResult(tables.stream().map(TableDescription::new).toList(), text.toString());
    }
  }

  @Command(name = "describe", description = "Shows a table's columns and key.")
  void describeTable(
      @Parameters(paramLabel = "TABLE") String name,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      printTable(session.resolveTable(name).table(), output);
    }
  }

  @Command(name = "add-column", description = "Appends a column, which is null in existing rows.")
  void addColumn(
      @Parameters(index = "0", paramLabel = "TABLE") String name,
      @Parameters(index = "1", paramLabel = "NAME:TYPE", converter = ColumnConverter.class)
          Column column,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      printTable(session.call(client -> client.addColumn(name, column)), output);
    }
  }

  @Command(
      name = "set-ttl",
      description = "Changes the time to live of all rows. Expired rows never return.")
  void setTtl(
      @Parameters(index = "0", paramLabel = "TABLE") String name,
      @Parameters(index = "1", paramLabel = "DURATION|none") String text,
      @Option(
              names = "--ttl-column",
              paramLabel = "COLUMN",
              description =
                  "For a table's first time to live: counts it from this timestamp column.")
          @Nullable String column,
      @Option(
              names = "--confirm",
              paramLabel = "TABLE",
              description = "The table's name again. Needed if rows may expire at once.")
          @Nullable String confirmation,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    Duration ttl = text.equals("none") ? null : output.parseUsage(() -> DurationFormat.parse(text));
    output.requireUsage(ttl != null || column == null, "--ttl-column needs a duration");
    try (PairSession session = connection.openSession()) {
      Duration current = session.resolveTable(name).table().schema().ttl();
      output.requireUsage(
          ttl == null
              || (current != null && ttl.compareTo(current) >= 0)
              || name.equals(confirmation),
          "this deletes every row of table %s that is older than %s, for good; pass --confirm %s"
              .formatted(name, text, name));
      printTable(session.call(client -> client.setTtl(name, ttl, column)), output);
    }
  }

  @Command(
      name = "set-change-retention",
      description = "Adds, changes or removes the table's change feed. A new one begins now.")
  void setChangeRetention(
      @Parameters(index = "0", paramLabel = "TABLE") String name,
      @Parameters(index = "1", paramLabel = "DURATION|none") String text,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    Duration retention =
        text.equals("none") ? null : output.parseUsage(() -> DurationFormat.parse(text));
    try (PairSession session = connection.openSession()) {
      printTable(session.call(client -> client.setChangeRetention(name, retention)), output);
    }
  }

  /** The arguments of a command that removes a table. */
  static final class ConfirmedName {
    @Parameters(paramLabel = "TABLE")
    String name = "";

    @Option(
        names = "--confirm",
        required = true,
        paramLabel = "TABLE",
        description = "The table's name again.")
    String confirmation = "";

    String requireConfirmed(OutputOptions output) {
      output.requireUsage(
          name.equals(confirmation),
          "--confirm %s is not the table's name %s"
              .formatted(Diagnostics.describeValue(confirmation), Diagnostics.describeValue(name)));
      return name;
    }
  }

  @Command(
      name = "drop",
      description = "Removes a table from both clusters. 'undrop' restores it for a day.")
  void dropTable(
      @Mixin ConfirmedName confirmed,
      @Option(
              names = "--keep",
              paramLabel = "DURATION",
              description = "How long the rows are kept for 'undrop', up to 30d. Default: 1d.")
          @Nullable Duration keep,
      @Option(names = "--purge", description = "Deletes the rows at once, for good.") boolean purge,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    String name = confirmed.requireConfirmed(output);
    output.requireUsage(!purge || keep == null, "--purge and --keep exclude each other");
    Duration kept =
        purge ? Duration.ZERO : Objects.requireNonNullElse(keep, Limits.DEFAULT_DROPPED_TABLE_KEEP);
    output.requireUsage(
        kept.compareTo(Limits.MAX_DROPPED_TABLE_KEEP) <= 0,
        "--keep=%s exceeds %s"
            .formatted(Durations.format(kept), Durations.format(Limits.MAX_DROPPED_TABLE_KEEP)));
    try (PairSession session = connection.openSession()) {
      output.printResult(
          new TableDescription(session.call(client -> client.dropTable(name, kept))),
          kept.isZero()
              ? "Dropped table " + name
              : "Dropped table %s. For %s, 'baton table undrop %s' restores it, and 'baton table purge' frees its disk space."
                  .formatted(name, Durations.format(kept), name));
    }
  }

  @Command(
      name = "undrop",
      description = "Restores the latest dropped table of that name, with its rows.")
  void undropTable(
      @Parameters(paramLabel = "TABLE") String name,
      @Option(names = "--as", paramLabel = "NAME", description = "Restores it under another name.")
          @Nullable String newName,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      printTable(
          session.call(
              client -> client.undropTable(name, Objects.requireNonNullElse(newName, name))),
          output);
    }
  }

  @Command(
      name = "purge",
      description = "Deletes the rows of the latest dropped table of that name, for good.")
  void purgeTable(
      @Mixin ConfirmedName confirmed, @Mixin SessionOptions connection, @Mixin OutputOptions output)
      throws InterruptedException {
    String name = confirmed.requireConfirmed(output);
    try (PairSession session = connection.openSession()) {
      output.printResult(
          new TableDescription(session.call(client -> client.purgeTable(name))),
          "Purged the dropped table " + name);
    }
  }

  private static void printDroppedTables(List<Table> tables, OutputOptions output) {
    record DroppedTable(String name, int id, long droppedAtMillis, long purgeAtMillis) {}
    var json = new ArrayList<DroppedTable>();
    var text = new TextTable("TABLE", "ID", "DROPPED", "KEPT UNTIL");
    for (Table table : tables) {
      Table.Drop drop = Objects.requireNonNull(table.drop());
      json.add(
          new DroppedTable(table.name(), table.id(), drop.droppedAtMillis(), drop.purgeAtMillis()));
      text.addRow(
          table.name(),
          table.id(),
          Instant.ofEpochMilli(drop.droppedAtMillis()),
          Instant.ofEpochMilli(drop.purgeAtMillis()));
    }
    output.printResult(json, text.toString());
  }

  private static void printTable(Table table, OutputOptions output) {
    TableSchema schema = table.schema();
    var text = new TextTable("COLUMN", "TYPE", "KEY");
    for (Column column : schema.columns()) {
      int sortIndex = schema.sortKey().indexOf(column.name());
      text.addRow(
          column.name(),
          column.type(),
          schema.listPartitionColumns().contains(column.name())
              ? "partition key"
              : sortIndex < 0
                  ? ""
                  : "sort key "
                      + (sortIndex + 1)
                      + (schema.descending().contains(column.name()) ? ", descending" : ""));
    }
    String expiry =
        schema.ttl() == null
            ? ""
            : ", rows expire %s after %s"
                .formatted(
                    Durations.format(schema.ttl()),
                    Objects.requireNonNullElse(schema.ttlColumn(), "their write"));
    String version =
        schema.versionColumn() == null
            ? ""
            : ", the row with the latest " + schema.versionColumn() + " stays";
    String feed =
        schema.changeRetention() == null
            ? ""
            : ", changes are kept for " + Durations.format(schema.changeRetention());
    output.printResult(
        new TableDescription(table),
        "Table " + table.name() + expiry + version + feed + "\n" + text);
  }
}
