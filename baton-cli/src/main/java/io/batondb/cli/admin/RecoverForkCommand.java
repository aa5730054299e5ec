package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.cli.TextTable;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.SuspensionStatus;
import io.batondb.protocol.message.AdminRequest;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code baton recover fork}. */
@Command(
    name = "fork",
    description =
        "Continues the partitions whose streams have forked with the Active's records, and takes the other cluster Offline.")
public final class RecoverForkCommand extends TransitionCommand {
  @Option(
      names = "--keep",
      paramLabel = "CLUSTER",
      description = "The Active. To keep the Standby's records, use 'baton failover'.")
  @Nullable String keptCluster;

  @Option(
      names = "--accept-data-loss",
      description = "Without it, prints the stopped partitions and changes nothing.")
  boolean confirmed;

  /** The stopped partitions of {@code active}. */
  record Plan(long epoch, String active, List<SuspensionStatus> partitions) {}

  @Override
  @Nullable String validateOptions() {
    output.requireUsage(
        !confirmed || keptCluster != null, "--accept-data-loss needs --keep CLUSTER");
    return keptCluster;
  }

  @Override
  int runCommand(PairSession session, TransitionRunner runner)
      throws IOException, InterruptedException {
    RoleRecord roles = runner.fetchRoles();
    var destination = new Destination.AnyServer(roles.getOwner());
    output.requireUsage(
        keptCluster == null || keptCluster.equals(roles.getOwner()),
        "--keep must name the Active; to keep the records of %s, run 'baton failover --to %s'"
            .formatted(keptCluster, keptCluster));
    if (!confirmed) {
      return printPlan(
          roles, PairSession.await(session.requestStatus(destination, session.getTimeout())));
    }
    RoleRecord next =
        session.call(
            destination,
            new AdminRequest.ResolveFork(roles.getOwner(), roles.epoch()),
            RoleRecord.class);
    var report = LossReportView.fetch(session, destination, roles.epoch() + 1);
    output.printResult(
        report.toJson(),
        "Completed: %s continues at epoch %d. %s is Offline and exports its rows; then run 'baton loss-report' and 'baton rejoin'.\n\n%s"
            .formatted(
                next.getOwner(), next.epoch(), report.report().cluster(), report.formatText()));
    return ExitStatus.OK;
  }

  private int printPlan(RoleRecord roles, PairStatus status) {
    String active = roles.getOwner();
    List<PairStatus.PartitionStatus> stopped =
        status.getCluster(active).partitions().stream()
            .filter(partition ->
                partition.suspension() != null && partition.suspension().isResolvable())
            .toList();
    var plan =
        new Plan(
            roles.epoch(),
            active,
            stopped.stream()
                .map(partition -> Objects.requireNonNull(partition.suspension()))
                .toList());
    if (stopped.isEmpty()) {
      output.printResult(plan, "Nothing to do: no leader in " + active + " reports a fork.");
      return ExitStatus.OK;
    }
    var table =
        new TextTable("PARTITION", "STATE", "EQUAL UP TO", "END IN ACTIVE", "END IN OTHER CLUSTER");
    for (PairStatus.PartitionStatus partition : stopped) {
      SuspensionStatus suspension = Objects.requireNonNull(partition.suspension());
      table.addRow(
          partition.partition(),
          suspension.state(),
          suspension.range().cutPosition(),
          partition.position(),
          partition.remotePosition());
    }
    output.printResult(
        plan,
        table
            + "Nothing was changed. Either choice gives up the writes that only the other cluster has:\n  baton recover fork --keep %s --accept-data-loss\n  baton failover --to %s"
                .formatted(active, roles.getPeer(active)));
    return ExitStatus.ROLES_UNCHANGED;
  }
}
