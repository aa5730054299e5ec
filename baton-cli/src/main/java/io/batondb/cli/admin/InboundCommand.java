package io.batondb.cli.admin;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.TextTable;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.format.ValueText;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton inbound}. */
@Command(
    name = "inbound",
    description =
        "Manages the links that push a single cluster's rows to a pair. --config names the source.",
    subcommands = {
      InboundCommand.CreateCommand.class,
      InboundCommand.ListCommand.class,
      InboundCommand.PauseCommand.class,
      InboundCommand.ResumeCommand.class,
      InboundCommand.DropCommand.class
    })
public final class InboundCommand {
  private InboundCommand() {}

  /** The result of a change. {@code link} is null after a drop. */
  record Change(String name, @Nullable InboundLink link) {}

  /** A command that changes one link. */
  abstract static class ChangeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Mixin SessionOptions sessionOptions = new SessionOptions();
    @Mixin OutputOptions output = new OutputOptions();

    int applyChange(AdminRequest request, String text) throws InterruptedException {
      try (PairSession session = sessionOptions.openSession()) {
        session.getView();
        output.printResult(
            new Change(name, session.call(request, InboundLinks.class).findLink(name)), text);
        return ExitStatus.OK;
      }
    }
  }

  /** The {@code --accept-stale-rows} mixin. */
  static final class StaleRowsOption {
    @Option(
        names = "--accept-stale-rows",
        paramLabel = "TABLE",
        split = ",",
        description =
            "Links these tables although the target may keep rows that the source has deleted while they had no link, or dropped with their table.")
    List<String> tables = new ArrayList<>();
  }

  /** The {@code --skip-before} mixin. */
  static final class SkipOption {
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

    @Option(
        names = "--skip-before",
        paramLabel = "TIME",
        description =
            "Never sends rows and deletes written before this time, as in 2024-01-31T12:00:00Z.")
    @Nullable String time;

    @Nullable Long parseMicros(OutputOptions output) {
      String text = time;
      if (text == null) {
        return null;
      }
      Instant instant =
          output.parseUsage(() -> ValueText.DEFAULT.parseTimestamp("--skip-before", text));
      output.requireUsage(
          instant.isBefore(Instant.now().plus(MAX_CLOCK_SKEW)),
          "--skip-before=%s is in the future, so the link would skip new rows until then; pass a past time, or pause the link"
              .formatted(text));
      return Timestamps.toMicros(instant);
    }
  }

  @Command(
      name = "create",
      description = "Creates a link, which sends the existing rows and then every new one.")
  static final class CreateCommand extends ChangeCommand {
    @Option(
        names = "--target-config",
        paramLabel = "FILE",
        description = "The target's client configuration.")
    @Nullable Path targetConfigFile;

    @Option(
        names = "--target-seeds",
        paramLabel = "HOST:PORT",
        split = ",",
        description =
            "Servers of both clusters of the target, reached with the source's certificate and address map.")
    List<String> targetSeeds = new ArrayList<>();

    @Option(
        names = "--tables",
        paramLabel = "TABLE",
        split = ",",
        description = "Default: every table that both sides have, now or later.")
    List<String> tables = new ArrayList<>();

    @Mixin StaleRowsOption staleRows = new StaleRowsOption();

    @Mixin SkipOption skip = new SkipOption();

    @Override
    public Integer call() throws InterruptedException {
      output.requireUsage(
          (targetConfigFile == null) != targetSeeds.isEmpty(),
          "pass either --target-config or --target-seeds");
      long skipBeforeMicros = Objects.requireNonNullElse(skip.parseMicros(output), 0L);
      ClientConfig config = readTargetConfig();
      try (var target = new PairSession(config, sessionOptions.getTimeout())) {
        RoleRecord roles = target.getView().roles();
        var link =
            new InboundLink(
                name,
                roles.pairId(),
                config.seeds(),
                tables.stream().distinct().sorted().toList(),
                false,
                skipBeforeMicros);
        return applyChange(
            new AdminRequest.CreateLink(link, listAcceptedTables(link, target)),
            "Link %s pushes to pair %s. See 'baton inbound list' for its progress."
                .formatted(name, roles.pairName()));
      }
    }

    /** A table that has no rows in the target cannot keep a deleted one. */
    private List<String> listAcceptedTables(InboundLink link, PairSession target)
        throws InterruptedException {
      var accepted = new ArrayList<>(staleRows.tables);
      try (PairSession source = sessionOptions.openSession()) {
        source.getView();
        for (String table :
            source
                .call(new AdminRequest.GetLinks(), InboundLinks.class)
                .listTablesWithMissedDeletes(
                    link, source.call(new AdminRequest.GetCatalog(), Catalog.class))) {
          if (!accepted.contains(table) && isEmptyOrAbsent(target, table)) {
            accepted.add(table);
          }
        }
      }
      return accepted;
    }

    /** Returns false if the caller may not read {@code table}. */
    private static boolean isEmptyOrAbsent(PairSession target, String table)
        throws InterruptedException {
      try {
        target.resolveTable(table);
        String pageToken = null;
        do {
          ReadOptions options = ReadOptions.STRONG.withLimit(1).withPageToken(pageToken);
          Page page = target.call(client -> client.scan(table, options));
          if (!page.rows().isEmpty()) {
            return false;
          }
          pageToken = page.nextPageToken();
        } while (pageToken != null);
        return true;
      } catch (BatonException exception) {
        return switch (exception.getCode()) {
          case NOT_FOUND -> true;
          case FORBIDDEN -> false;
          default -> throw exception;
        };
      }
    }

    private ClientConfig readTargetConfig() {
      if (targetConfigFile != null) {
        return ClientConfig.read(targetConfigFile);
      }
      ClientConfig source = sessionOptions.readConfig();
      return new ClientConfig(
          targetSeeds, source.addressMap(), source.tlsDirectory(), source.insecure(), null);
    }
  }

  @Command(
      name = "pause",
      description = "Stops sending. The source keeps its log for the link, up to logBudgetBytes.")
  static final class PauseCommand extends ChangeCommand {
    @Override
    public Integer call() throws InterruptedException {
      return applyChange(
          new AdminRequest.UpdateLink(name, true, null), "Link %s is paused.".formatted(name));
    }
  }

  @Command(
      name = "resume",
      description = "Continues from the log, or with a backfill if the log no longer reaches back.")
  static final class ResumeCommand extends ChangeCommand {
    @Mixin StaleRowsOption staleRows = new StaleRowsOption();
    @Mixin SkipOption skip = new SkipOption();

    @Override
    public Integer call() throws InterruptedException {
      return applyChange(
          new AdminRequest.UpdateLink(name, false, skip.parseMicros(output), staleRows.tables),
          "Link %s is resumed.".formatted(name));
    }
  }

  @Command(
      name = "drop",
      description = "Removes a link and releases the log. The target keeps its rows.")
  static final class DropCommand extends ChangeCommand {
    @Override
    public Integer call() throws InterruptedException {
      boolean exists;
      try (PairSession session = sessionOptions.openSession()) {
        session.getView();
        exists =
            session.call(new AdminRequest.GetLinks(), InboundLinks.class).findLink(name) != null;
      }
      String text =
          exists ? "Link %s is dropped." : "Link %s does not exist; see 'baton inbound list'.";
      return applyChange(new AdminRequest.DropLink(name), text.formatted(name));
    }
  }

  /** One entry of {@code inbound list}. */
  record LinkView(
      String name,
      String state,
      String targetPairId,
      List<String> targetSeeds,
      List<String> tables,
      @Nullable String skipBefore,
      @Nullable Long pendingPositions,
      int backfillCount,
      long backfilledRowCount,
      List<String> errors) {
    static LinkView create(InboundLink link, PairStatus.LinkStatus status) {
      return new LinkView(
          link.name(),
          status.describeState(),
          link.targetPairId(),
          link.targetSeeds(),
          link.tables(),
          link.skipBeforeMicros() == 0
              ? null
              : Timestamps.toInstant(link.skipBeforeMicros()).toString(),
          status.pendingPositions(),
          status.backfillCount(),
          status.backfilledRowCount(),
          status.errors());
    }
  }

  @Command(name = "list", description = "Shows each link's state, backlog, backfill and errors.")
  static final class ListCommand implements Callable<Integer> {
    @Mixin SessionOptions sessionOptions = new SessionOptions();
    @Mixin OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws InterruptedException {
      var views = new ArrayList<LinkView>();
      try (PairSession session = sessionOptions.openSession()) {
        List<PairStatus.LinkStatus> statuses = session.getStatus().links();
        for (InboundLink link :
            session.call(new AdminRequest.GetLinks(), InboundLinks.class).links()) {
          views.add(LinkView.create(link, PairStatus.LinkStatus.combine(link, statuses, 1)));
        }
      }
      output.printResult(
          views, views.isEmpty() ? "No links start at this cluster." : formatLinks(views));
      return ExitStatus.OK;
    }

    private static String formatLinks(List<LinkView> views) {
      var table = new TextTable("NAME", "STATE", "TARGET PAIR ID", "TABLES", "BACKLOG", "BACKFILL");
      var notes = new StringBuilder();
      for (LinkView view : views) {
        table.addRow(
            view.name(),
            view.state(),
            view.targetPairId(),
            view.tables().isEmpty() ? "(all)" : String.join(",", view.tables()),
            view.pendingPositions(),
            view.backfillCount() == 0
                ? null
                : "%d partitions left, %d of their rows read"
                    .formatted(view.backfillCount(), view.backfilledRowCount()));
        if (view.skipBefore() != null) {
          notes.append(
              "%s: skips rows written before %s\n".formatted(view.name(), view.skipBefore()));
        }
        view.errors().forEach(error -> notes.append("%s: %s\n".formatted(view.name(), error)));
      }
      return table + notes.toString();
    }
  }
}
