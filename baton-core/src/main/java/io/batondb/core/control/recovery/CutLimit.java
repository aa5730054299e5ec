package io.batondb.core.control.recovery;

import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.message.LogEnd;
import io.batondb.core.message.Recoveries;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a loss report from calling a write safe because another write has its position. After a
 * last resort, a stream can end with records that were never committed, or that an earlier report
 * has declared lost. They are kept, but the cut is before them.
 *
 * @param reports every report that {@code roles} lists
 */
record CutLimit(RoleRecord roles, Recoveries recoveries, List<LossReport> reports) {
  /**
   * Returns null while this server lacks a listed report or the role record of its recoveries, or
   * has been removed.
   */
  static @Nullable CutLimit find(MetadataCache metadata, int serverId) {
    RoleRecord roles = metadata.getRoles();
    List<LossReport> reports =
        roles.lossEpochs().stream()
            .map(metadata.getClusterView()::findLossReport)
            .filter(Objects::nonNull)
            .toList();
    return reports.size() == roles.lossEpochs().size()
            && roles.recoveryVersion() == metadata.getRecoveries().version()
            && metadata.getTopology().findServer(serverId) != null
        ? new CutLimit(roles, metadata.getRecoveries(), reports)
        : null;
  }

  /**
   * Returns the position up to which {@code copy} has every acknowledged write. During a failover,
   * the old Active's copy has no known cut yet.
   */
  long getSafePosition(String cluster, ReplicaCopy copy) {
    return limitPosition(cluster, copy.partition(), copy.role().epoch(), copy.position());
  }

  /**
   * Returns the position up to which the log of {@code copy} may have acknowledged writes that no
   * report has declared lost.
   */
  long getLogPosition(String cluster, ReplicaCopy copy) {
    LogEnd end = copy.getKnownEnd();
    return limitPosition(cluster, copy.partition(), end.epoch(), end.position());
  }

  private long limitPosition(String cluster, int partition, long epoch, long position) {
    boolean awaitsCut =
        roles.hasTransition(Transition.Kind.FAILOVER)
            && !roles.getOwner().equals(cluster)
            && roles.isAbandoned(cluster, epoch);
    return awaitsCut ? 0 : Math.min(position, getCutAfter(partition, epoch));
  }

  /**
   * Returns the lowest cut of {@code partition} in the reports after {@code epoch}, or
   * Long.MAX_VALUE. A retired report may have had any cut.
   */
  long getCutAfter(int partition, long epoch) {
    if (epoch < roles.retiredLossEpoch()) {
      return 0;
    }
    return reports.stream()
        .filter(report -> report.epoch() > epoch)
        .mapToLong(report -> report.partitions().get(partition).cutPosition())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the leader of {@code partition} in the peer of {@code cluster}, if {@code cluster} can
   * fetch its stream.
   */
  Optional<ReplicaCopy> findRemoteSource(Survey survey, String cluster, int partition) {
    return Optional.ofNullable(roles.getPeer(cluster))
        .flatMap(other ->
            survey.findLeader(other, partition).filter(leader -> !hasLostTail(other, leader)));
  }

  /**
   * Returns whether {@code copy} may end with a tail that a failover has lost, and that is not
   * rewound.
   */
  boolean hasLostTail(String cluster, ReplicaCopy copy) {
    return roles.getRole(cluster) == Role.OFFLINE
        && roles.isAbandoned(cluster, copy.role().epoch())
        && (roles.hasTransition(Transition.Kind.FAILOVER)
            || getCutAfter(copy.partition(), copy.role().epoch()) != Long.MAX_VALUE);
  }
}
