package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.TextTable;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.UpgradeStatus;
import io.batondb.protocol.message.AdminRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code baton upgrade}. */
@Command(
    name = "upgrade",
    description = "Shows the servers' versions, and finalizes an upgrade.",
    synopsisSubcommandLabel = "COMMAND")
public final class UpgradeCommand {
  @Command(
      name = "status",
      description = "Shows the version of each server, and the pair's feature level.")
  void printStatus(@Mixin SessionOptions connection, @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      UpgradeStatus status = fetchStatus(session);
      output.printResult(status, formatServers(status) + describeLevel(status));
    }
  }

  @Command(
      name = "finalize",
      description =
          "Raises the feature level once every server supports it. No server can go back afterwards.")
  int finalizeUpgrade(@Mixin SessionOptions connection, @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      output.printHeading("Pair " + session.getView().roles().pairName());
      UpgradeStatus status = fetchStatus(session);
      if (status.blockers().isEmpty()) {
        status =
            session.call(
                new AdminRequest.FinalizeUpgrade(status.targetLevel()), UpgradeStatus.class);
      }
      output.printResult(status, describeLevel(status));
      return status.blockers().isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
    }
  }

  private static UpgradeStatus fetchStatus(PairSession session) throws InterruptedException {
    return session.call(new AdminRequest.GetUpgradeStatus(), UpgradeStatus.class);
  }

  private static String formatServers(UpgradeStatus status) {
    var table = new TextTable("SERVER", "CLUSTER", "VERSION", "LEVELS");
    for (UpgradeStatus.Server server : status.servers()) {
      Release release = server.release();
      table.addRow(
          server.name(),
          server.cluster(),
          release == null ? null : release.version(),
          release == null ? null : release.minLevel() + ".." + release.maxLevel());
    }
    return table.toString();
  }

  private static String describeLevel(UpgradeStatus status) {
    if (status.targetLevel() == status.featureLevel()) {
      return "The feature level is %d, the highest that the servers support."
          .formatted(status.featureLevel());
    }
    if (status.blockers().isEmpty()) {
      return "The feature level is %d. 'baton upgrade finalize' raises it to %d; until then a server can go back."
          .formatted(status.featureLevel(), status.targetLevel());
    }
    return "The feature level is %d, and cannot be raised to %d yet:%n  %s"
        .formatted(
            status.featureLevel(),
            status.targetLevel(),
            String.join(System.lineSeparator() + "  ", status.blockers()));
  }
}
