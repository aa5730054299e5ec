package io.batondb.cli.admin;

import io.batondb.cli.ByteSizes;
import io.batondb.cli.TextTable;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Transition;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Collectors;

/** Renders a {@link PairStatus} for a terminal. */
final class StatusText {
  private StatusText() {}

  static String formatStatus(PairStatus status) {
    var text =
        new StringBuilder(
            "Pair %s, epoch %d, %s\n\n"
                .formatted(
                    status.pairName(),
                    status.epoch(),
                    status.writable() ? "writable" : status.fenced() ? "fenced" : "not writable"));
    text.append(formatServers(status)).append('\n');
    if (status.clusters().size() > 1) {
      text.append("Lag: ").append(formatLag(status)).append('\n');
      text.append("Switchover: ").append(formatSwitchover(status)).append('\n');
    }
    for (PairStatus.LinkStatus link : status.links()) {
      text.append(
          "Link %s: %s positions pending\n"
              .formatted(
                  link.name(), Objects.toString(link.pendingPositions(), "an unknown number of")));
      link.errors().forEach(error -> text.append("  ").append(error).append('\n'));
    }
    for (LoadRecord load : status.loads()) {
      text.append(
          "Load %s: open since %s\n"
              .formatted(load.loadId(), Instant.ofEpochMilli(load.openedAtMillis())));
    }
    return text.toString();
  }

  static String formatLag(PairStatus status) {
    if (status.lagMillis() == null) {
      return "unknown";
    }
    return status.lagMillis()
        + "ms"
        + (status.lagBytes() == null ? "" : ", " + ByteSizes.format(status.lagBytes()));
  }

  private static TextTable formatServers(PairStatus status) {
    var table = new TextTable("CLUSTER", "ROLE", "SERVER", "STATE", "LEADERS", "HTTP");
    status
        .clusters()
        .forEach((name, cluster) ->
            cluster
                .servers()
                .forEach(server ->
                    table.addRow(
                        name,
                        cluster.role(),
                        server.name(),
                        formatState(server),
                        server.reachable() ? server.leaderCount() : null,
                        server.httpUrl())));
    return table;
  }

  private static String formatState(PairStatus.ServerStatus server) {
    if (!server.reachable()) {
      return "unreachable";
    }
    return "up"
        + (server.controller() ? ", controller" : "")
        + (server.roleStoreConnected() ? "" : ", no role store");
  }

  private static String formatSwitchover(PairStatus status) {
    Transition switchover = status.transition();
    String blockers =
        status.switchoverBlockers().stream()
            .map(blocker -> "\n  " + blocker)
            .collect(Collectors.joining());
    if (switchover != null) {
      return "in progress to %s, requested by %s%s"
          .formatted(switchover.target(), switchover.requestedBy(), blockers);
    }
    return blockers.isEmpty() ? "can run" : "cannot run" + blockers;
  }
}
