package io.batondb.core.partition.replication;

import io.batondb.core.common.ClusterView;
import io.batondb.core.message.StreamPoint;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the role record and the loss reports already say about the streams of one partition. */
public record LossCoverage(Supplier<ClusterView> views, int partition) {
  /**
   * Returns whether the stream of {@code cluster} that ends at {@code point} must be a prefix or a
   * continuation of the other cluster's. It need not if it has a tail that is reported as lost, or
   * if this server's role record is older than the stream.
   */
  boolean isComparable(String cluster, StreamPoint point) {
    RoleRecord roles = views.get().getRoles();
    if (point.epoch() > roles.epoch()) {
      return false;
    }
    if (roles.getRole(cluster) == Role.OFFLINE
        && roles.isAbandoned(cluster, point.epoch())
        && !isOutsideAbandonment()) {
      return false;
    }
    return !hasDiscardedTail(cluster, point);
  }

  /**
   * Returns whether {@code cluster} has a tail that is reported, and that no rewind will remove: it
   * is a Standby whose disks have been restored, or it is Offline, and a second fork has been
   * resolved since.
   */
  boolean hasDiscardedTail(String cluster, StreamPoint point) {
    Role role = views.get().getRoles().getRole(cluster);
    return (role == Role.STANDBY
            || (role == Role.OFFLINE
                && views.get().getRoles().isAbandoned(cluster, point.epoch())
                && isOutsideAbandonment()))
        && streamReportsAfter(point.epoch())
            .anyMatch(report ->
                report.isFinal()
                    && report.cluster().equals(cluster)
                    && point.position() > report.partitions().get(partition).cutPosition());
  }

  /**
   * Returns whether {@code cluster}, whose stream ends in {@code epoch}, may have rows that the
   * Active has lost since. A rewind copies the Active's current rows, and only the end of the
   * rejoin shows that the stream has reached them.
   */
  boolean mayHaveCopiedLostRows(String cluster, long epoch) {
    ClusterView view = views.get();
    RoleRecord.Abandonment abandonment = view.getRoles().abandonment();
    return abandonment != null
        && epoch > abandonment.epoch()
        && epoch < view.getRoles().epoch()
        && abandonment.cluster().equals(cluster)
        && abandonment.generation() == view.getTopology().getGeneration(cluster)
        && view.getRoles().getRole(cluster) == Role.OFFLINE
        && streamReportsAfter(epoch)
            .anyMatch(report -> report.partitions().get(partition).isAffected());
  }

  /**
   * Lowers {@code range}, the cut of a promotion of {@code cluster}, below a tail that it has lost
   * earlier and still has in {@code state}. Returns null until this server has the reports of the
   * epochs that the stream has missed. A retired report may have had any cut.
   */
  public LossReport.@Nullable Range limitCut(
      String cluster, LossReport.Range range, PartitionState state) {
    long epoch = state.getPreviousRole().epoch();
    if (epoch < views.get().getRoles().retiredLossEpoch()) {
      return range.withEarlierCut(new LossReport.Range(partition, 0, 0, 0, 0, false, null, null));
    }
    return hasAllReportsAfter(epoch)
        ? streamReportsAfter(epoch)
            .filter(report -> report.cluster().equals(cluster))
            .map(report -> report.partitions().get(partition))
            .reduce(range, LossReport.Range::withEarlierCut)
        : null;
  }

  private boolean isOutsideAbandonment() {
    LossReport report = views.get().findAbandonmentReport();
    return report != null && !report.partitions().get(partition).isAffected();
  }

  boolean isReported(Suspension suspension) {
    return streamReportsAfter(suspension.epoch())
        .anyMatch(report -> suspension.isCoveredBy(report, partition));
  }

  /**
   * Returns whether this server has every report that its role record lists after {@code epoch}.
   */
  boolean hasAllReportsAfter(long epoch) {
    return views.get().getRoles().lossEpochs().stream()
        .allMatch(lossEpoch -> lossEpoch <= epoch || views.get().findLossReport(lossEpoch) != null);
  }

  private Stream<LossReport> streamReportsAfter(long epoch) {
    return views.get().getRoles().lossEpochs().reversed().stream()
        .takeWhile(lossEpoch -> lossEpoch > epoch)
        .map(lossEpoch -> views.get().findLossReport(lossEpoch))
        .filter(Objects::nonNull);
  }
}
