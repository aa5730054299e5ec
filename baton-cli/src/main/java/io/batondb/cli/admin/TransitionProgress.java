package io.batondb.cli.admin;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.Transition;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says what a role change is waiting for. */
final class TransitionProgress {
  private final Transition transition;
  private final int partitionCount;
  private final SwitchoverProgress switchoverProgress = new SwitchoverProgress();

  TransitionProgress(Transition transition, int partitionCount) {
    this.transition = transition;
    this.partitionCount = partitionCount;
  }

  String describeStatus(PairStatus status, long elapsedMillis) {
    return "[%3ds] ".formatted(elapsedMillis / 1000)
        + (transition.equals(status.transition())
            ? describeStep(status, elapsedMillis)
            : "waiting for the outcome");
  }

  private String describeStep(PairStatus status, long elapsedMillis) {
    PairStatus.ClusterStatus target = status.getCluster(transition.target());
    return switch (transition.kind()) {
      case SWITCHOVER -> switchoverProgress.describeStatus(status, elapsedMillis);
      case FAILOVER ->
          target.role() == Role.ACTIVE
              ? "promoted; "
                  + describeCount(
                      target, partition -> partition.epoch() == status.epoch(), "are writable")
              : "waiting for the old Active's leases to expire, writes refused";
      case OFFLINE -> "waiting for a controller";
      case REJOIN -> describeRejoin(status, target);
    };
  }

  private String describeRejoin(PairStatus status, PairStatus.ClusterStatus target) {
    if (target.servers().stream().noneMatch(PairStatus.ServerStatus::reachable)) {
      return "waiting: no server of cluster=" + transition.target() + " is reachable";
    }
    if (target.partitions().size() < partitionCount) {
      return "waiting: "
          + describeCount(target, _ -> true, "have a leader")
          + (hasProblem(status, Problem.Kind.NO_QUORUM)
                  && hasProblem(status, Problem.Kind.UNTRUSTED_DISK)
              ? "; a server has an old or empty disk, see 'baton status'; if a majority of a partition's disks is lost for good, use --discard"
              : "");
    }
    if (!status.openLossEpochs().isEmpty()) {
      return "exporting the lost rows: "
          + describeCount(target, partition -> partition.tail() != null, "are done");
    }
    PairStatus.ClusterStatus active =
        status.clusters().values().stream()
            .filter(cluster -> cluster.role() == Role.ACTIVE)
            .findAny()
            .orElseThrow();
    if (active.partitions().stream().anyMatch(PairStatus.PartitionStatus::awaitsSnapshot)) {
      return "copying: "
          + describeCount(
              active, PairStatus.PartitionStatus::awaitsSnapshot, "still need a snapshot");
    }
    long remainingCount =
        active.partitions().stream()
            .mapToLong(source ->
                Math.max(
                    0, source.position() - target.partitions().get(source.partition()).position()))
            .sum();
    return "catching up: %s, %d positions behind"
            .formatted(
                describeCount(
                    target,
                    partition -> partition.epoch() == status.epoch(),
                    "are in epoch " + status.epoch()),
                remainingCount)
        + Stream.concat(active.partitions().stream(), target.partitions().stream())
            .filter(partition -> partition.error() != null)
            .findFirst()
            .map(partition -> "; partition=" + partition.partition() + ": " + partition.error())
            .orElse("");
  }

  private boolean hasProblem(PairStatus status, Problem.Kind kind) {
    return status.problems().stream()
        .anyMatch(
            problem -> problem.kind() == kind && problem.cluster().equals(transition.target()));
  }

  private String describeCount(
      PairStatus.ClusterStatus cluster,
      Predicate<PairStatus.PartitionStatus> predicate,
      String description) {
    return "%d of %d partitions %s"
        .formatted(
            cluster.partitions().stream().filter(predicate).count(), partitionCount, description);
  }
}
