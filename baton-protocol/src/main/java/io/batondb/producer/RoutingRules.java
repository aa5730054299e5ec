package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the role record which cluster a request may go to.
 *
 * @param pinnedCluster the only cluster for writes and strong reads, or null to follow the Active
 */
record RoutingRules(@Nullable String pinnedCluster) {
  /** See {@link Router#findWriteRefusal}. */
  @Nullable BatonException findWriteRefusal(RoleRecord roles, long requiredEpoch) {
    if (requiredEpoch != PartitionWrite.ANY_EPOCH && requiredEpoch < roles.epoch()) {
      return new BatonException(
          ErrorCode.STALE_EPOCH,
          "epoch=%d is older than the current epoch=%d".formatted(requiredEpoch, roles.epoch()));
    }
    if (pinnedCluster != null && roles.getRole(pinnedCluster) != Role.ACTIVE) {
      return RoutingErrors.createNotActive(pinnedCluster, roles);
    }
    if (requiredEpoch > roles.epoch()) {
      return new BatonException(
          ErrorCode.UNAVAILABLE,
          "epoch=%d is newer than the latest known epoch=%d"
              .formatted(requiredEpoch, roles.epoch()));
    }
    return null;
  }

  /**
   * Returns the Active's leader, or null if a write has nowhere to go at present. During the drain
   * of a switchover, it is the target's leader, which holds the write until it is promoted. That
   * saves a remote client a round trip, and spreads the resends over the pause.
   */
  @Nullable Destination findWriteDestination(RoleRecord roles) {
    String active = roles.getActive();
    if (active != null) {
      return pinnedCluster == null || pinnedCluster.equals(active)
          ? Destination.OWNER_LEADER
          : null;
    }
    Transition transition = roles.transition();
    return pinnedCluster == null
            && transition != null
            && transition.kind() == Transition.Kind.SWITCHOVER
        ? new Destination.Leader(transition.target())
        : null;
  }

  /**
   * @throws BatonException if no request for {@code partition} can be sent to {@code destination}
   */
  void validateDestination(PairView view, Destination destination, int partition) {
    view.topology().requirePartition(partition);
    if (destination instanceof Destination.OwnerLeader
        && pinnedCluster != null
        && !pinnedCluster.equals(view.roles().getOwner())) {
      throw RoutingErrors.createNotActive(pinnedCluster, view.roles());
    }
  }
}
