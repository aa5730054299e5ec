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
 * it the Standby.
 */
final class RejoinSteps implements TransitionSteps {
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

  RejoinSteps(ControlContext context, Controller controller, String target) {
    this.context = context;
    this.controller = controller;
    this.target = target;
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
      controller.complete(
          roles,
          RoleTransitions.rejoin(roles, target),
          List.of(),
          List.of(new RoleStore.Check(Documents.TOPOLOGY, topologyVersion)));
    }
  }
}
