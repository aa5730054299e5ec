package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.cli.TextTable;
import io.batondb.client.RoleHistory;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code baton history}. */
@Command(
    name = "history",
    description =
        "Lists the latest role changes and other administrative actions, the oldest first, with who, when and outcome.")
public final class HistoryCommand implements Subcommand {
  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(names = "--limit", paramLabel = "COUNT", description = "Lists only the latest ones.")
  int limit = Integer.MAX_VALUE;

  @Option(names = "--roles", description = "Lists only the role changes.")
  boolean rolesOnly;

  private record Entry(long timeMillis, ObjectNode json, List<@Nullable Object> cells) {}

  @Override
  public Integer call() throws InterruptedException {
    output.requireUsage(limit > 0, "--limit=" + limit + " must be positive");
    try (PairSession session = connection.openSession()) {
      var entries = new ArrayList<Entry>();
      for (RoleChange change : fetchChanges(session)) {
        entries.add(describeChange(session, change));
      }
      if (!rolesOnly) {
        mergeActions(
            entries,
            session
                .call(new AdminRequest.GetActions(limit), AdminRequest.ActionsResponse.class)
                .actions());
      }
      List<Entry> latest = entries.subList(Math.max(0, entries.size() - limit), entries.size());
      var table =
          new TextTable(
              "FINISHED", "CHANGE", "BY", "OUTCOME", "EPOCH", "ACTIVE", "PAUSE", "DETAIL");
      latest.forEach(entry -> table.addRow(entry.cells().toArray()));
      output.printResult(latest.stream().map(Entry::json).toList(), table.toString());
    }
    return ExitStatus.OK;
  }

  /** Each kind keeps its own order, which is exact, whatever the servers' clocks have shown. */
  private static void mergeActions(List<Entry> entries, List<AdminAction> actions) {
    int index = 0;
    for (AdminAction action : actions) {
      while (index < entries.size() && entries.get(index).timeMillis() < action.timeMillis()) {
        index++;
      }
      entries.add(index++, describeAction(action));
    }
  }

  private static Entry describeChange(PairSession session, RoleChange change)
      throws InterruptedException {
    Transition request = change.request();
    LossReportView report =
        request.kind() == Transition.Kind.FAILOVER
                && change.outcome() == RoleChange.Outcome.COMPLETED
                && change.epoch() > session.getView().roles().retiredLossEpoch()
            ? LossReportView.fetch(session, Destination.ANY_SERVER, change.epoch())
            : null;
    ObjectNode json = Json.MAPPER.valueToTree(change);
    json.set("lossReport", report == null ? json.nullNode() : report.toJson());
    return new Entry(
        change.finishedAtMillis(),
        json,
        Arrays.asList(
            formatTime(change.finishedAtMillis()),
            request.describe() + (request.forced() ? " (forced)" : ""),
            request.requestedBy(),
            json.get("outcome").asString(),
            change.epoch(),
            change.active(),
            change.pauseMillis() == 0 ? null : change.pauseMillis() + "ms",
            report == null ? change.reason() : report.formatSummary()));
  }

  /** The JSON has the fields that it shares with a role change under the same names. */
  private static Entry describeAction(AdminAction action) {
    String requestedBy =
        action.certificate() == null ? null : "certificate=" + action.certificate();
    ObjectNode json = Json.MAPPER.createObjectNode();
    json.putObject("request")
        .put("kind", action.kind())
        .put("target", action.target())
        .put("detail", action.detail())
        .put("requestedBy", requestedBy);
    json.put("outcome", "completed").put("finishedAtMillis", action.timeMillis());
    return new Entry(
        action.timeMillis(),
        json,
        Arrays.asList(
            formatTime(action.timeMillis()),
            action.describe(),
            requestedBy,
            "completed",
            null,
            null,
            null,
            action.detail()));
  }

  private static Instant formatTime(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).truncatedTo(ChronoUnit.SECONDS);
  }

  private List<RoleChange> fetchChanges(PairSession session) throws InterruptedException {
    if (session.getStatus().clusters().values().stream()
        .flatMap(cluster -> cluster.servers().stream())
        .noneMatch(PairStatus.ServerStatus::roleStoreConnected)) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "no server reaches the role store, which has the history");
    }
    Router router = session.getRouter();
    RoleRecord roles =
        new TransitionRunner(session, output::printProgress).confirmRoles(Destination.ANY_SERVER);
    return session
        .call(_ ->
            RoleHistory.fetchChanges(
                router, roles, limit, () -> router.computeDeadline(session.getTimeout())))
        .reversed();
  }
}
