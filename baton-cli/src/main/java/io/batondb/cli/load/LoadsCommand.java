package io.batondb.cli.load;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.TextTable;
import io.batondb.producer.Router;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadService;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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

  private static List<Table> listTables(PairSession session) throws InterruptedException {
    session.getView();
    return session.call(new AdminRequest.GetCatalog(), Catalog.class).tables();
  }

  @Command(name = "list", description = "Lists the loads that are neither complete nor cancelled.")
  static final class ListCommand implements Callable<Integer> {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

    @Mixin ConfigOptions configOptions = new ConfigOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws InterruptedException {
      List<OpenLoad> loads = new ArrayList<>();
      try (var session = new PairSession(configOptions.readConfig(), PairSession.DEFAULT_TIMEOUT)) {
        List<LoadRecord> records = session.getStatus().loads();
        for (Table table : listTables(session)) {
          for (LoadRecord load : records) {
            if (load.tableId() == table.id()) {
              loads.add(describeLoad(table, load, findProgress(session.getRouter(), load)));
            }
          }
        }
      }
      var text = new TextTable("TABLE", "LOAD ID", "OPENED", "NEXT CHUNK", "REPLICATED CHUNK");
      loads.forEach(load ->
          text.addRow(
              load.table(),
              load.loadId(),
              load.openedAt(),
              load.nextChunk(),
              load.replicatedChunk()));
      output.printResult(loads, loads.isEmpty() ? "No open loads." : text.toString());
      return ExitStatus.OK;
    }

    private @Nullable LoadProgress findProgress(Router router, LoadRecord load)
        throws InterruptedException {
      var progress = new CompletableFuture<LoadProgress>();
      var target = new LoadTarget(load.tableId(), 0, load.loadId(), null);
      router
          .getScheduler()
          .execute(() ->
              new LoadService(router)
                  .getProgress(
                      target,
                      router.computeDeadline(PROGRESS_TIMEOUT),
                      progress::complete,
                      progress::completeExceptionally));
      try {
        return PairSession.await(progress);
      } catch (BatonException exception) {
        output.printProgress(
            "cannot read the progress of loadId=%s: %s"
                .formatted(load.loadId(), exception.getMessage()));
        return null;
      }
    }

    private static OpenLoad describeLoad(
        Table table, LoadRecord load, @Nullable LoadProgress progress) {
      return new OpenLoad(
          table.name(),
          load.loadId(),
          Instant.ofEpochMilli(load.openedAtMillis()).toString(),
          Timestamps.toInstant(load.rowVersion()).toString(),
          progress == null ? null : progress.nextChunk(),
          progress == null ? null : progress.replicatedChunk());
    }
  }

  @Command(
      name = "cancel",
      description =
          "Cancels an open load. Its saved rows stay, its loader fails, and its id cannot be used again.")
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
    public Integer call() throws InterruptedException {
      try (var session = new PairSession(configOptions.readConfig(), PairSession.DEFAULT_TIMEOUT)) {
        Table table =
            tableName != null ? Loader.fetchTable(session, tableName).table() : findTable(session);
        if (!hasLoad(session, table)) {
          restoreLoad(session, table);
        }
        session.call(
            new AdminRequest.CancelLoad(table.id(), loadId), AdminRequest.LoadResponse.class);
        output.printResult(
            new Cancellation(table.name(), loadId, true),
            "Cancelled load %s of %s. Its saved rows stay.".formatted(loadId, table.name()));
        return ExitStatus.OK;
      }
    }

    private boolean hasLoad(PairSession session, Table table) throws InterruptedException {
      try {
        session.call(new AdminRequest.GetLoad(table.id(), loadId), AdminRequest.LoadResponse.class);
        return true;
      } catch (BatonException exception) {
        if (exception.getCode() != ErrorCode.NOT_FOUND) {
          throw exception;
        }
        return false;
      }
    }

    private void restoreLoad(PairSession session, Table table) throws InterruptedException {
      var load = new CompletableFuture<LoadRecord>();
      var target = new LoadTarget(table.id(), 0, loadId, null);
      Router router = session.getRouter();
      router
          .getScheduler()
          .execute(() ->
              new LoadService(router)
                  .restoreLoad(
                      target,
                      router.computeDeadline(session.getTimeout()),
                      load::complete,
                      load::completeExceptionally));
      var _ = PairSession.await(load);
    }

    private Table findTable(PairSession session) throws InterruptedException {
      List<Table> tables = new ArrayList<>();
      for (Table table : listTables(session)) {
        if (hasLoad(session, table)) {
          tables.add(table);
        }
      }
      if (tables.isEmpty()) {
        throw new BatonException(
            ErrorCode.NOT_FOUND,
            "no table has loadId=%s; see 'baton loads list', or pass --table for a load that a restored role store lacks"
                .formatted(loadId));
      }
      output.requireUsage(
          tables.size() == 1,
          "tables %s all have loadId=%s; pass --table"
              .formatted(tables.stream().map(Table::name).toList(), loadId));
      return tables.getFirst();
    }
  }
}
