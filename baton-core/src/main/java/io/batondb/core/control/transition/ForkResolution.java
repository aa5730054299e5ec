package io.batondb.core.control.transition;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.SuspensionStatus;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the Active's stream in each partition that has forked, or that waits for records of the
 * other cluster. That cluster is then in the state of an old Active after a failover: it is
 * Offline, exports its side of the fork, and rejoins.
 */
public final class ForkResolution {
  private final ControlContext context;
  private final StatusCollector statusCollector;

  public ForkResolution(ControlContext context, StatusCollector statusCollector) {
    this.context = context;
    this.statusCollector = statusCollector;
  }

  public void resolveForks(AdminRequest.ResolveFork request, Responder responder) {
    statusCollector.collectStatus(status ->
        DocumentUpdate.run(
            context,
            responder,
            List.of(
                Documents.ROLES,
                Documents.TOPOLOGY,
                Documents.getLossPath(request.expectedEpoch() + 1)),
            update -> {
              RoleRecord next = putResolution(request, status, update);
              return () -> responder.respond(next);
            }));
  }

  private RoleRecord putResolution(
      AdminRequest.ResolveFork request, PairStatus status, DocumentUpdate update) {
    RoleRecord roles = update.get(Documents.ROLES, RoleRecord.class);
    String otherCluster = roles.getPeer(request.keptCluster());
    if (!request.keptCluster().equals(roles.getActive()) || otherCluster == null) {
      throw BatonException.conflict(
          "keptCluster=%s is not the Active of a pair: roles=%s",
          request.keptCluster(), roles.roles());
    }
    RoleRecord.Abandonment abandonment = roles.abandonment();
    if (abandonment != null
        && abandonment.epoch() == request.expectedEpoch()
        && abandonment.cluster().equals(otherCluster)) {
      // The response to an earlier attempt was lost.
      return roles;
    }
    requireResolvable(roles, request.expectedEpoch(), status);
    Topology topology = update.get(Documents.TOPOLOGY, Topology.class);
    List<LossReport.Range> ranges = listRanges(status, roles, topology);
    RoleRecord next = RoleTransitions.abandonStandby(roles, topology);
    update.put(Documents.ROLES, next);
    update.put(
        Documents.getLossPath(next.epoch()),
        PartitionLoss.createReport(context, next.epoch(), otherCluster, ranges));
    return next;
  }

  private static void requireResolvable(RoleRecord roles, long expectedEpoch, PairStatus status) {
    if (roles.epoch() != expectedEpoch) {
      throw BatonException.conflict("epoch=%d, expected %d", roles.epoch(), expectedEpoch);
    }
    if (roles.transition() != null) {
      throw BatonException.conflict(
          "the %s is in progress; wait for it, or abort it", roles.transition().describe());
    }
    if (status.epoch() != roles.epoch()) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the status is of epoch=%d, not %d".formatted(status.epoch(), roles.epoch()));
    }
    if (!status.openLossEpochs().isEmpty()) {
      throw BatonException.conflict(
          "the loss reports of epochs=%s are not final; start the Offline cluster, or give up its rows with 'baton rejoin --discard'",
          status.openLossEpochs());
    }
  }

  /**
   * A partition without a leader may have forked too, and a second resolution costs a full copy.
   */
  private static List<LossReport.Range> listRanges(
      PairStatus status, RoleRecord roles, Topology topology) {
    List<PairStatus.PartitionStatus> partitions = status.getCluster(roles.getOwner()).partitions();
    if (partitions.size() < topology.partitionCount()) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "only %d of %d partitions of cluster=%s have a leader"
              .formatted(partitions.size(), topology.partitionCount(), roles.getOwner()));
    }
    List<LossReport.Range> ranges =
        partitions.stream()
            .map(PairStatus.PartitionStatus::suspension)
            .filter(Objects::nonNull)
            .filter(SuspensionStatus::isResolvable)
            .map(SuspensionStatus::range)
            .toList();
    if (ranges.isEmpty()) {
      throw BatonException.conflict(
          "no partition of cluster=%s has forked or waits for the other cluster's records",
          roles.getOwner());
    }
    return ranges;
  }
}
