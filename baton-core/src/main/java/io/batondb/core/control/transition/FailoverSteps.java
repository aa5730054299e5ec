package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.List;
import java.util.Objects;

/**
 * A forced failover: wait out the old Active's leases, promote, and report the cuts. It never waits
 * for the old Active.
 */
final class FailoverSteps implements TransitionSteps {
  private final ControlContext context;
  private final Controller controller;
  private final LeaseExpiry leaseExpiry;
  private final AutomaticTakeover automaticTakeover;

  FailoverSteps(ControlContext context, Controller controller) {
    this.context = context;
    this.controller = controller;
    leaseExpiry = new LeaseExpiry(context, controller);
    automaticTakeover = new AutomaticTakeover(context, controller);
  }

  @Override
  public void advance(RoleRecord roles) {
    if (context.getRole() == Role.STANDBY_TO_ACTIVE && leaseExpiry.checkExpired(roles)) {
      if (AutomaticFailover.isAutomatic(Objects.requireNonNull(roles.transition()))) {
        automaticTakeover.advance(roles);
      } else {
        controller.commit(RoleTransitions.takeOver(roles, context.getCluster()), List.of());
      }
    } else if (context.getRole() == Role.ACTIVE) {
      controller.withStatus(roles, status -> reportCuts(roles, status));
    }
  }

  private void reportCuts(RoleRecord roles, PairStatus status) {
    List<LossReport.Range> cuts =
        status.getCluster(context.getCluster()).partitions().stream()
            .filter(partition -> partition.epoch() == roles.epoch())
            .map(PairStatus.PartitionStatus::cut)
            .filter(Objects::nonNull)
            .toList();
    if (cuts.size() == context.metadata().getTopology().partitionCount()) {
      LossReport report =
          PartitionLoss.createReport(
              context,
              roles.epoch(),
              Objects.requireNonNull(roles.getPeer(context.getCluster())),
              cuts);
      controller.complete(
          roles,
          RoleTransitions.reportLoss(roles),
          List.of(),
          List.of(Documents.put(Documents.getLossPath(roles.epoch()), 0, report)));
    }
  }
}
