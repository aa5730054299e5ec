package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.cli.TextTable;
import io.batondb.producer.Destination;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code baton recover}. */
@Command(
    name = "recover",
    subcommands = {RecoverForkCommand.class, RecoverRoleStoreCommand.class},
    description =
        "Last resorts: brings back the partitions that have no quorum, or promotes an Offline cluster.")
public final class RecoverCommand implements Subcommand {
  /** A blocker may be only an election, as after the start of the surviving servers. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER",
      description =
          "The cluster to recover. Default: the Active, or with --promote, the other one.")
  @Nullable String cluster;

  @Option(
      names = "--partition",
      paramLabel = "P",
      split = ",",
      description = "Repeatable. Default: every partition that has no quorum.")
  List<Integer> partitions = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "SERVER|CLUSTER",
      description =
          "Starts from this server's replica, or only from the other cluster's copy. Default: the latest replica.")
  @Nullable String source;

  @Option(
      names = "--promote",
      description = "Makes the Offline cluster the Active, when the Active is gone.")
  boolean promotes;

  @Mixin RecoveryOptions recovery = new RecoveryOptions();

  @Option(
      names = "--allow-empty",
      description = "Continues without the rows of a partition of which no server has a copy.")
  boolean allowsEmpty;

  @Mixin SessionOptions options = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(
        !promotes || (partitions.isEmpty() && source == null),
        "--promote excludes --partition and --from");
    try (PairSession session = options.openSession()) {
      RoleRecord roles = new TransitionRunner(session, output::printProgress).fetchRoles();
      output.printHeading("Pair " + roles.pairName());
      String target = selectCluster(roles);
      AdminRequest request =
          promotes
              ? new AdminRequest.PromoteCluster(
                  TransitionRunner.createRequest(Transition.Kind.FAILOVER, target, true),
                  recovery.confirmed,
                  recovery.poweredOff,
                  allowsEmpty)
              : createRequest(target, recovery.confirmed);
      RecoveryPlan plan =
          Polling.fetchUntil(
              ELECTION_TIMEOUT,
              POLL_INTERVAL,
              () -> session.call(new Destination.AnyServer(target), request, RecoveryPlan.class),
              result -> result.blockers().isEmpty() || !result.electionPending());
      if (!plan.blockers().isEmpty() || (!recovery.confirmed && !plan.steps().isEmpty())) {
        output.printResult(plan, formatPlan(plan) + formatRefusal(plan.blockers()));
        return ExitStatus.ROLES_UNCHANGED;
      }
      if (plan.steps().isEmpty() && !plan.started()) {
        output.printResult(plan, "Nothing to do: the partitions of " + target + " have a quorum.");
      } else {
        output.printProgress(
            formatPlan(plan) + "Started. The recovery continues if this command ends.");
        waitUntilRecovered(session, plan);
        printResult(session, plan, roles.epoch());
      }
      return ExitStatus.OK;
    }
  }

  private String selectCluster(RoleRecord roles) {
    String owner = roles.getOwner();
    String target =
        Objects.requireNonNullElse(
            cluster, promotes ? Objects.requireNonNullElse(roles.getPeer(owner), owner) : owner);
    TransitionCommand.requireCluster(output, roles, target);
    return target;
  }

  private AdminRequest createRequest(String target, boolean starts) {
    return new AdminRequest.RecoverPartitions(
        target, partitions, source, starts, recovery.poweredOff, allowsEmpty);
  }

  /** A partition may be copied from the other cluster, so there is no timeout. */
  private void waitUntilRecovered(PairSession session, RecoveryPlan plan)
      throws InterruptedException {
    String printed = "";
    for (String pending; (pending = findPendingStep(session, plan)) != null; printed = pending) {
      if (!pending.equals(printed)) {
        output.printProgress(pending);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private @Nullable String findPendingStep(PairSession session, RecoveryPlan plan)
      throws InterruptedException {
    var destination = new Destination.AnyServer(plan.cluster());
    Set<Integer> pending =
        plan.steps().stream()
            .map(RecoveryPlan.Step::partition)
            .collect(Collectors.toCollection(HashSet::new));
    List<RecoveryPlan.Step> steps =
        session
            .call(destination, createRequest(plan.cluster(), false), RecoveryPlan.class)
            .steps()
            .stream()
            .filter(step -> pending.contains(step.partition()))
            .toList();
    if (!steps.stream().allMatch(RecoveryPlan.Step::inProgress)) {
      return "A server has failed during the recovery; start it, or run 'baton recover --cluster "
          + plan.cluster()
          + "' again";
    }
    if (!steps.isEmpty()) {
      return steps.size() + " partitions wait for their new group";
    }
    PairStatus status = PairSession.await(session.requestStatus(destination, session.getTimeout()));
    if (promotes && status.transition() != null) {
      return "Waiting for the old Active's leases to expire, and for the loss report";
    }
    status.getCluster(plan.cluster()).partitions().stream()
        .filter(partition -> partition.suspension() == null)
        .forEach(partition -> pending.remove(partition.partition()));
    return pending.isEmpty()
        ? null
        : pending.size()
            + " partitions wait for the other cluster's records or their loss report; see 'baton status'";
  }

  private void printResult(PairSession session, RecoveryPlan plan, long startEpoch)
      throws InterruptedException {
    ObjectNode json = Json.MAPPER.valueToTree(plan.markStarted());
    var reports = json.putArray("lossReports");
    var text =
        new StringBuilder(
            promotes
                ? "Completed: " + plan.cluster() + " is Active."
                : "Recovered %d partitions of %s. Their other replicas are being copied; see 'baton status'."
                    .formatted(plan.steps().size(), plan.cluster()));
    for (long epoch : session.getView().roles().lossEpochs()) {
      if (epoch > startEpoch) {
        var report =
            LossReportView.fetch(session, new Destination.AnyServer(plan.cluster()), epoch);
        reports.add(report.toJson());
        text.append("\n\n").append(report.formatText());
      }
    }
    output.printResult(json, text.toString());
  }

  private static String formatPlan(RecoveryPlan plan) {
    if (plan.steps().isEmpty()) {
      return "";
    }
    var table =
        new TextTable("PARTITION", "CONTINUES ON", "LATEST COPY", "SAFE POSITION", "COPY TIME");
    plan.steps()
        .forEach(step ->
            table.addRow(
                step.partition(),
                step.seedServer(),
                step.source(),
                step.safePosition(),
                step.safeTimeMillis() == 0 ? null : Instant.ofEpochMilli(step.safeTimeMillis())));
    return table
        + (plan.mayLoseWrites()
            ? "Acknowledged writes above a partition's safe position may be lost.\n"
            : plan.cluster()
                + " is not the Active, so no write that the Active has is lost, unless a failover is running.\n");
  }

  static String formatRefusal(List<String> blockers) {
    return blockers.stream()
            .map(blocker -> "The recovery cannot run: " + blocker + "\n")
            .collect(Collectors.joining())
        + "Nothing was changed."
        + (blockers.isEmpty() ? " To recover, add --accept-data-loss" : "");
  }
}
