package io.batondb.verification.simulation.check;

import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.Objects;

/**
 * P4: when a switchover promotes, a majority in both clusters has the same fence on disk in every
 * partition, and the report names its position. The fence's checksum covers all that precedes it.
 *
 * <p>P7: when a failover promotes, no server of the old Active has a lease and an earlier record.
 */
public final class PromotionCheck {
  private final SimulatedPair pair;

  private PromotionCheck(SimulatedPair pair) {
    this.pair = pair;
  }

  public static void install(SimulatedPair pair) {
    var check = new PromotionCheck(pair);
    pair.addRoleObserver((previous, next) -> {
      if (SimulatedPair.isTakeover(previous, next)) {
        check.checkLeases(previous, Objects.requireNonNull(next.getPeer(next.getOwner())));
      } else if (previous.transition() != null && !previous.getOwner().equals(next.getOwner())) {
        check.checkPromotion(previous.transition().id(), previous.epoch());
      } else if (previous.hasTransition(Transition.Kind.REJOIN)
          && !next.roles().containsValue(Role.OFFLINE)) {
        check.checkRejoin(previous);
      }
    });
  }

  private void checkLeases(RoleRecord failover, String oldCluster) {
    for (SimulatedServer server : pair.getServers(oldCluster)) {
      PairView view = server.findView();
      if (view != null
          && view.roles().version() < failover.version()
          && !Objects.equals(view.roles().transition(), failover.transition())
          && server.getLeaseRemainingNanos() > 0) {
        throw new AssertionError(
            "P7: server=%s has a lease of remainingNanos=%d for role version=%d at the promotion"
                .formatted(server, server.getLeaseRemainingNanos(), view.roles().version()));
      }
    }
  }

  private void checkPromotion(String switchoverId, long fencedEpoch) {
    RoleChange report =
        Json.decode(
            pair.getRoleStore().getDocument(Documents.getHistoryPath(switchoverId)).data(),
            RoleChange.class);
    if (report.outcome() != RoleChange.Outcome.COMPLETED
        || report.watermark().size() != pair.getPartitionCount()) {
      throw new AssertionError("P4: a promotion has the report " + report);
    }
    for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
      checkWatermark(partition, fencedEpoch, report.watermark().get(partition).position());
    }
  }

  private void checkWatermark(int partition, long fencedEpoch, long watermark) {
    List<Long> checksums =
        pair.getClusters().stream()
            .map(cluster -> getCommittedFenceChecksum(cluster, partition, fencedEpoch, watermark))
            .toList();
    if (!checksums.getFirst().equals(checksums.getLast())) {
      throw new AssertionError(
          "P4: the streams of partition=%d differ before watermark=%d"
              .formatted(partition, watermark));
    }
  }

  /**
   * A deposed leader may have an uncommitted fence at the same position, so the majority must agree
   * on the checksum.
   */
  private long getCommittedFenceChecksum(
      String cluster, int partition, long fencedEpoch, long watermark) {
    DurableRange fence =
        pair.getLogs()
            .findCommittedRange(
                pair.getGroup(cluster, partition),
                watermark,
                range ->
                    range.fence()
                        && range.epoch() == fencedEpoch
                        && range.endPosition() == watermark);
    if (fence == null) {
      throw new AssertionError(
          "P4: promoted before cluster=%s had the fence of epoch=%d at watermark=%d of partition=%d on a majority of disks"
              .formatted(cluster, fencedEpoch, watermark, partition));
    }
    return fence.checksum();
  }

  /**
   * A cluster becomes the Standby only with the Active's epoch on disk in every partition of its
   * current generation.
   */
  private void checkRejoin(RoleRecord roles) {
    String cluster = Objects.requireNonNull(roles.transition()).target();
    if (!roles.rejoinCompleting()) {
      throw new AssertionError(
          "P7: cluster=%s has rejoined while the Active's own grantors renewed its leases"
              .formatted(cluster));
    }
    for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
      if (pair.getLogs().getLastEpoch(pair.getGroup(cluster, partition)) != roles.epoch()) {
        throw new AssertionError(
            "P9: cluster=%s has rejoined without epoch=%d in partition=%d"
                .formatted(cluster, roles.epoch(), partition));
      }
    }
  }
}
