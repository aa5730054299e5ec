package io.batondb.cli.load;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.core.load.LoadProgress;
import io.batondb.core.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton loads}. */
@Command(
    name = "loads",
    description = "Lists and cancels open bulk loads.",
    subcommands = {LoadsCommand.ListCommand.class, LoadsCommand.CancelCommand.class})
public final class LoadsCommand {
  private LoadsCommand() {}

  /** One open load. {@code nextChunk} is null if the Active does not answer. */
  record OpenLoad(
      String table,
      String loadId,
      String openedAt,
      String asOf,
      @Nullable Long nextChunk,
      @Nullable Long replicatedChunk) {}

  /** The result of {@code loads cancel}. */
  record Cancellation(String table, String loadId, boolean cancelled) {}

  private static Map<Integer, String> getTableNames(Loader loader) {
    return loader.sendRequest(new AdminRequest.GetCatalog(), Catalog.class).tables().stream()
        .collect(Collectors.toMap(Table::id, Table::name));
  }

  private static List<LoadRecord> getOpenLoads(Loader loader) {
    return loader
        .sendRequest(new AdminRequest.GetStatus(), AdminRequest.StatusResponse.class)
        .status()
        .loads();
  }

  @Command(name = "list", description = "Lists the loads that are neither complete nor cancelled.")
  static final class ListCommand implements Callable<Integer> {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

    @Mixin ConfigOptions configOptions = new ConfigOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      try (var loader = new Loader(configOptions.readConfig())) {
        List<LoadRecord> records = getOpenLoads(loader);
        Map<Integer, String> tableNames = getTableNames(loader);
        List<OpenLoad> loads =
            records.stream()
                .filter(load -> tableNames.containsKey(load.tableId()))
                .map(load ->
                    describeLoad(
                        loader, Objects.requireNonNull(tableNames.get(load.tableId())), load))
                .toList();
        output.printResult(loads, loads.isEmpty() ? "No open loads." : formatLoads(loads));
        return ExitStatus.OK;
      }
    }

    private OpenLoad describeLoad(Loader loader, String table, LoadRecord load) {
      LoadProgress progress = null;
      try {
        progress =
            loader.getProgress(
                new LoadTarget(load.tableId(), 0, load.loadId(), null), PROGRESS_TIMEOUT);
      } catch (BatonException exception) {
        output.printProgress(
            "cannot read the progress of loadId=%s: %s"
                .formatted(load.loadId(), exception.getMessage()));
      }
      return new OpenLoad(
          table,
          load.loadId(),
          Instant.ofEpochMilli(load.openedAtMillis()).toString(),
          LoadRecord.toInstant(load.rowVersion()).toString(),
          progress == null ? null : progress.nextChunk(),
          progress == null ? null : progress.replicatedChunk());
    }

    private static String formatLoads(List<OpenLoad> loads) {
      String format = "%-20s  %-24s  %-24s  %10s  %16s%n";
      return format.formatted("TABLE", "LOAD ID", "OPENED", "NEXT CHUNK", "REPLICATED CHUNK")
          + loads.stream()
              .map(load ->
                  format.formatted(
                      load.table(),
                      load.loadId(),
                      load.openedAt(),
                      Objects.toString(load.nextChunk(), "-"),
                      Objects.toString(load.replicatedChunk(), "-")))
              .collect(Collectors.joining());
    }
  }

  @Command(
      name = "cancel",
      description =
          "Cancels an open load. Its saved rows stay; its loader fails, and its id cannot be used again.")
  static final class CancelCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID")
    String loadId = "";

    @Option(
        names = "--table",
        paramLabel = "TABLE",
        description = "Needed if several tables have a load with this id.")
    @Nullable String tableName;

    @Mixin ConfigOptions configOptions = new ConfigOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      try (var loader = new Loader(configOptions.readConfig())) {
        Table table = tableName != null ? loader.getTable(tableName).table() : findTable(loader);
        loader.sendRequest(
            new AdminRequest.CancelLoad(table.id(), loadId), AdminRequest.LoadResponse.class);
        output.printResult(
            new Cancellation(table.name(), loadId, true),
            "Cancelled load %s of %s. Its saved rows stay.".formatted(loadId, table.name()));
        return ExitStatus.OK;
      }
    }

    private Table findTable(Loader loader) {
      List<Table> tables =
          loader.sendRequest(new AdminRequest.GetCatalog(), Catalog.class).tables().stream()
              .filter(table -> hasLoad(loader, table))
              .toList();
      if (tables.isEmpty()) {
        throw new BatonException(
            ErrorCode.NOT_FOUND,
            "no table has loadId=%s; see 'baton loads list'".formatted(loadId));
      }
      output.requireUsage(
          tables.size() == 1,
          "tables %s all have loadId=%s; pass --table"
              .formatted(tables.stream().map(Table::name).toList(), loadId));
      return tables.getFirst();
    }

    private boolean hasLoad(Loader loader, Table table) {
      try {
        loader.sendRequest(
            new AdminRequest.GetLoad(table.id(), loadId), AdminRequest.LoadResponse.class);
        return true;
      } catch (BatonException exception) {
        if (exception.getCode() != ErrorCode.NOT_FOUND) {
          throw exception;
        }
        return false;
      }
    }
  }
}
