package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rejoin: wait until every partition of the Offline cluster has rewound and caught up, then make
 * it the Standby. A {@linkplain RoleRecord#rejoinCompleting last step} between the two ends the
 * Active's leases from its own grantors, which a failover would not reach.
 */
final class RejoinSteps implements TransitionSteps {
  /** Lets another controller, which may still reach the target, complete the rejoin first. */
  private static final long LAST_STEP_TIMEOUT_MILLIS = 3000;

  private final ControlContext context;
  private final Controller controller;
  private final String target;

  /** The epoch in which every partition was last seen rewound. A loss lowers the positions. */
  private long rewoundEpoch;

  /**
   * The Active's positions after every rewind. A rewind takes current rows, so it is consistent
   * only beyond them.
   */
  private @Nullable List<PairStatus.PartitionStatus> goals;

  /**
   * When the role record was last seen before the last step, or the target with all its leaders.
   */
  private long timeoutStartMillis;

  RejoinSteps(ControlContext context, Controller controller, String target) {
    this.context = context;
    this.controller = controller;
    this.target = target;
    timeoutStartMillis = context.getMonotonicMillis();
  }

  @Override
  public void advance(RoleRecord roles) {
    if (context.getRole() == Role.ACTIVE) {
      long topologyVersion = context.metadata().getTopology().version();
      controller.withStatus(roles, status -> checkProgress(roles, topologyVersion, status));
    }
  }

  /**
   * {@code status} may describe discarded data unless {@code topologyVersion}, which it was
   * gathered under, is current.
   */
  private void checkProgress(RoleRecord roles, long topologyVersion, PairStatus status) {
    int partitionCount = context.metadata().getTopology().partitionCount();
    List<PairStatus.PartitionStatus> sources = status.getCluster(context.getCluster()).partitions();
    List<PairStatus.PartitionStatus> targets = status.getCluster(target).partitions();
    if (!roles.rejoinCompleting() || targets.size() == partitionCount) {
      timeoutStartMillis = context.getMonotonicMillis();
    } else if (context.getMonotonicMillis() - timeoutStartMillis >= LAST_STEP_TIMEOUT_MILLIS) {
      controller.commit(roles.withRejoinCompleting(false), List.of());
    }
    if (sources.size() < partitionCount
        || targets.size() < partitionCount
        || sources.stream().anyMatch(partition -> partition.suspension() != null)
        || targets.stream().anyMatch(partition -> partition.epoch() != roles.epoch())) {
      return;
    }
    if (rewoundEpoch != roles.epoch()) {
      rewoundEpoch = roles.epoch();
      goals = null;
      return;
    }
    List<PairStatus.PartitionStatus> positions = goals != null ? goals : sources;
    goals = positions;
    LossReport report = context.getView().findAbandonmentReport();
    if (targets.stream()
            .allMatch(partition ->
                partition.position() >= positions.get(partition.partition()).position())
        && (roles.findAbandonmentReportEpoch() == null || (report != null && report.isFinal()))
        && context.grantors().haveGrantorsConfirmed(context.getCluster(), roles.version())) {
      takeNextStep(roles, topologyVersion);
    }
  }

  private void takeNextStep(RoleRecord roles, long topologyVersion) {
    if (roles.rejoinCompleting()) {
      controller.complete(
          roles,
          RoleTransitions.rejoin(roles, target),
          List.of(),
          List.of(new RoleStore.Check(Documents.TOPOLOGY, topologyVersion)));
    } else {
      controller.commit(roles.withRejoinCompleting(true), List.of());
    }
  }
}
