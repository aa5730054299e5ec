package io.batondb.core.message;

import io.batondb.protocol.PairDocument;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The operator's decisions of last resort. They change only together with the role record, which a
 * server takes only once it has them. A lease therefore proves that its holder knows them.
 *
 * @param roleVersion the version of the role record that was committed with this one
 * @param partitions the latest recovery of each cluster's partition
 * @param promotionId the latest failover whose target was Offline; it cannot be aborted
 * @param poweredOffFailoverId the latest failover at some moment of which each server of its target
 *     either had its role record or, by the operator's assurance, did not run
 */
public record Recoveries(
    String pairId,
    long version,
    long roleVersion,
    List<PartitionRecovery> partitions,
    @Nullable String promotionId,
    @Nullable String poweredOffFailoverId)
    implements PairDocument {
  public static final Recoveries NONE = new Recoveries("", 0, 0, List.of(), null, null);

  /** Returns the latest recovery of {@code partition} in that generation of {@code cluster}. */
  public @Nullable PartitionRecovery findRecovery(String cluster, int partition, long generation) {
    for (PartitionRecovery recovery : partitions) {
      if (recovery.partition() == partition
          && recovery.cluster().equals(cluster)
          && recovery.generation() == generation) {
        return recovery;
      }
    }
    return null;
  }

  /** Returns false if no last resort has ever affected {@code partition}, in either cluster. */
  public boolean mayHaveEmptied(int partition) {
    return promotionId != null
        || partitions.stream().anyMatch(recovery -> recovery.partition() == partition);
  }

  /**
   * Returns the version that follows {@code roles}, in which {@code changed} replace the earlier
   * entries of their partitions.
   */
  public Recoveries withPartitions(RoleRecord roles, List<PartitionRecovery> changed) {
    var merged =
        new TreeSet<>(
            Comparator.comparing(PartitionRecovery::cluster)
                .thenComparingInt(PartitionRecovery::partition));
    merged.addAll(changed);
    merged.addAll(partitions);
    return new Recoveries(
        roles.pairId(),
        version + 1,
        roles.version() + 1,
        List.copyOf(merged),
        promotionId,
        poweredOffFailoverId);
  }

  /** Returns the same version, with {@code transitionId} as its {@link #poweredOffFailoverId}. */
  public Recoveries withPoweredOffFailover(String transitionId) {
    return new Recoveries(pairId, version, roleVersion, partitions, promotionId, transitionId);
  }

  /** Returns the version that follows {@code roles}, with {@code transitionId} as its promotion. */
  public Recoveries withPromotion(RoleRecord roles, String transitionId) {
    return new Recoveries(
        roles.pairId(),
        version + 1,
        roles.version() + 1,
        partitions,
        transitionId,
        poweredOffFailoverId);
  }
}
