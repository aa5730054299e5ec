package io.batondb.cli.admin;

import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code baton failover}. */
@Command(
    name = "failover",
    description =
        "Makes the Standby the Active without the old Active, whose unreplicated writes are lost.")
public final class FailoverCommand extends TransitionCommand {
  private static final Duration DEFAULT_SILENCE = Duration.ofSeconds(30);

  @Option(names = "--to", paramLabel = "CLUSTER", description = "The cluster that becomes Active.")
  @Nullable String target;

  @Option(
      names = "--accept-data-loss",
      description = "Without it, prints the estimated loss and changes nothing.")
  boolean acceptsDataLoss;

  @Option(
      names = "--expect-epoch",
      paramLabel = "EPOCH",
      description = "Starts only if the pair is at this epoch.")
  @Nullable Long expectedEpoch;

  @Option(
      names = "--force",
      description = "Fails over although the Active is healthy and replicating.")
  boolean forced;

  @Option(
      names = "--abort",
      description = "Ends the failover in progress, unless it has promoted its target.")
  boolean abort;

  @Option(
      names = "--automatic",
      paramLabel = "on|off",
      description = "Sets whether the Standby fails over by itself.")
  @Nullable Toggle automatic;

  @Option(
      names = "--max-loss",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description =
          "The longest period of writes that an automatic failover may lose. At least 10s.")
  @Nullable Duration maxLoss;

  @Option(
      names = "--silence",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description =
          "How long the Active must be silent before an automatic failover. Default: 30s.")
  @Nullable Duration silence;

  enum Toggle {
    ON,
    OFF
  }

  /**
   * What a failover would lose now.
   *
   * @param replicatedUntil the oldest time of a partition's last record in the Standby; null if one
   *     has no leader
   * @param knownLostPositionCount the stream positions that the Active has reported and the Standby
   *     lacks
   */
  record Estimate(
      RoleChange.Outcome outcome,
      long epoch,
      String active,
      @Nullable String replicatedUntil,
      @Nullable Long maxLossMillis,
      long knownLostPositionCount,
      boolean needsForce,
      List<String> blockers,
      List<String> warnings) {}

  @Override
  @Nullable String validateOptions() {
    output.requireUsage(
        Stream.of(target != null, abort, automatic != null).filter(Boolean::booleanValue).count()
            == 1,
        "expected one of --to CLUSTER, --abort and --automatic on|off");
    output.requireUsage(
        target != null || !(acceptsDataLoss || forced || expectedEpoch != null),
        "--accept-data-loss, --force and --expect-epoch need --to");
    output.requireUsage(
        automatic == Toggle.ON || (maxLoss == null && silence == null),
        "--max-loss and --silence need --automatic on");
    output.requireUsage(
        automatic != Toggle.ON || maxLoss != null, "--automatic on needs --max-loss");
    return target;
  }

  @Override
  int runCommand(PairSession session, TransitionRunner runner)
      throws IOException, InterruptedException {
    if (target == null) {
      return abort ? abortTransition(runner, Transition.Kind.FAILOVER) : setPolicy(session);
    }
    if (!acceptsDataLoss) {
      return printEstimate(session, runner, target);
    }
    RoleChange result =
        runner.run(
            TransitionRunner.createRequest(Transition.Kind.FAILOVER, target, forced),
            expectedEpoch);
    boolean hasReport =
        result.reason() == null || session.getView().roles().lossEpochs().contains(result.epoch());
    if (result.outcome() != RoleChange.Outcome.COMPLETED || !hasReport) {
      return printResult(result);
    }
    var report = LossReportView.fetch(session, new Destination.AnyServer(target), result.epoch());
    output.printResult(
        Json.MAPPER.<ObjectNode>valueToTree(result).setAll(report.toJson()),
        formatResult(result) + "\n\n" + report.formatText());
    return ExitStatus.OK;
  }

  private int printEstimate(PairSession session, TransitionRunner runner, String cluster)
      throws InterruptedException {
    PairStatus status =
        PairSession.await(
            session.requestStatus(new Destination.AnyServer(cluster), session.getTimeout()));
    PairView view = session.getView();
    if (status.getCluster(cluster).role() == Role.ACTIVE
        && cluster.equals(runner.confirmRoles(new Destination.AnyServer(cluster)).getActive())) {
      String reason = cluster + " is already Active";
      output.printResult(
          new Unchanged(view.roles(), reason, status.lagMillis(), List.of()),
          "Nothing to do: " + reason + ".");
      return ExitStatus.OK;
    }
    List<PairStatus.PartitionStatus> partitions = status.getCluster(cluster).partitions();
    long timeMillis =
        partitions.stream().mapToLong(PairStatus.PartitionStatus::timeMillis).min().orElse(0);
    boolean isKnown = partitions.size() == view.topology().partitionCount();
    var estimate =
        new Estimate(
            RoleChange.Outcome.NOT_STARTED,
            status.epoch(),
            view.roles().getOwner(),
            isKnown ? Instant.ofEpochMilli(timeMillis).toString() : null,
            isKnown ? Math.max(0, status.timeMillis() - timeMillis) : null,
            partitions.stream()
                .mapToLong(partition ->
                    Math.max(
                        0,
                        Objects.requireNonNullElse(partition.remotePosition(), 0L)
                            - partition.position()))
                .sum(),
            status.isReplicating(),
            status.failoverBlockers(),
            status.readiness().failoverWarnings());
    output.printResult(estimate, formatEstimate(estimate, cluster));
    return ExitStatus.ROLES_UNCHANGED;
  }

  private static String formatEstimate(Estimate estimate, String cluster) {
    var lines = new ArrayList<String>();
    lines.add(
        estimate.replicatedUntil() == null
            ? "Estimated loss: unknown, because not every partition of "
                + cluster
                + " has a leader."
            : "Estimated loss: writes that %s acknowledged after %s (the last %dms).\n%s is known to lack %d stream positions."
                .formatted(
                    estimate.active(),
                    estimate.replicatedUntil(),
                    estimate.maxLossMillis(),
                    cluster,
                    estimate.knownLostPositionCount()));
    estimate.blockers().forEach(blocker -> lines.add("The failover cannot run: " + blocker));
    estimate.warnings().forEach(warning -> lines.add("Warning: " + warning));
    if (estimate.needsForce()) {
      lines.add(
          "The Active is healthy, so 'baton switchover' would lose nothing. A failover needs --force.");
    }
    lines.add(
        "Nothing was changed. To fail over, add --accept-data-loss --expect-epoch "
            + estimate.epoch());
    return String.join("\n", lines);
  }

  private int setPolicy(PairSession session) throws InterruptedException {
    FailoverPolicy policy =
        maxLoss == null
            ? FailoverPolicy.MANUAL
            : new FailoverPolicy(
                true,
                Objects.requireNonNullElse(silence, DEFAULT_SILENCE).toMillis(),
                maxLoss.toMillis());
    try {
      session.call(new AdminRequest.SetFailoverPolicy(policy), FailoverPolicy.class);
    } catch (BatonException exception) {
      output.requireUsage(
          exception.getCode() != ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage()));
      throw exception;
    }
    output.printResult(policy, StatusText.formatPolicy(policy));
    return ExitStatus.OK;
  }
}
