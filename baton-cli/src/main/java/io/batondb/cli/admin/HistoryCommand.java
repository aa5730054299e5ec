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
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code baton history}. */
@Command(
    name = "history",
    description =
        "Lists the latest 500 role changes, the oldest first, with who, when, outcome and report.")
public final class HistoryCommand implements Subcommand {
  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(names = "--limit", paramLabel = "COUNT", description = "Lists only the latest ones.")
  int limit = Integer.MAX_VALUE;

  @Override
  public Integer call() throws InterruptedException {
    output.requireUsage(limit > 0, "--limit=" + limit + " must be positive");
    try (PairSession session = connection.openSession()) {
      var json = new ArrayList<ObjectNode>();
      var table =
          new TextTable(
              "FINISHED", "CHANGE", "BY", "OUTCOME", "EPOCH", "ACTIVE", "PAUSE", "DETAIL");
      for (RoleChange change : fetchChanges(session)) {
        Transition request = change.request();
        LossReportView report =
            request.kind() == Transition.Kind.FAILOVER
                    && change.outcome() == RoleChange.Outcome.COMPLETED
                    && change.epoch() > session.getView().roles().retiredLossEpoch()
                ? LossReportView.fetch(session, Destination.ANY_SERVER, change.epoch())
                : null;
        ObjectNode entry = Json.MAPPER.valueToTree(change);
        json.add(entry.set("lossReport", report == null ? entry.nullNode() : report.toJson()));
        table.addRow(
            Instant.ofEpochMilli(change.finishedAtMillis()).truncatedTo(ChronoUnit.SECONDS),
            request.describe() + (request.forced() ? " (forced)" : ""),
            request.requestedBy(),
            entry.get("outcome").asString(),
            change.epoch(),
            change.active(),
            change.pauseMillis() == 0 ? null : change.pauseMillis() + "ms",
            report == null ? change.reason() : report.formatSummary());
      }
      output.printResult(json, table.toString());
    }
    return ExitStatus.OK;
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
