package io.batondb.core.control.transition;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ServerActivity;
import io.batondb.protocol.cluster.PairStatus;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Bounds the period of acknowledged writes that a failover to this server's cluster would lose. The
 * Active acknowledges only under a lease, so the bound needs both sources of a lease: its servers'
 * records in the role store, and the reports of a majority of this cluster's grantors.
 */
final class LossBound {
  /** A server updates its record once a second. */
  private static final long RECORD_INTERVAL_MILLIS = 1000;

  private final ControlContext context;
  private final ServerActivity activity;

  /** {@code activity} follows the servers of the Active. */
  LossBound(ControlContext context, ServerActivity activity) {
    this.context = context;
    this.activity = activity;
  }

  /**
   * Returns the bound, or nothing if {@code status}, which has just been collected, proves none.
   */
  OptionalLong findMaxLossMillis(PairStatus status) {
    List<PairStatus.PartitionStatus> partitions =
        status.getCluster(context.getCluster()).partitions();
    OptionalLong grantAgeMillis = context.grantors().findGrantAgeMillis();
    if (grantAgeMillis.isEmpty()
        || !activity.isKnown()
        || !context.clock().isSynchronized()
        || partitions.stream()
            .anyMatch(partition -> partition.timeAhead() || partition.caughtUpTimeMillis() == null)
        || partitions.size() < context.metadata().getTopology().partitionCount()) {
      return OptionalLong.empty();
    }
    long nowMillis = context.getTimeMillis();
    long lastRenewalMillis =
        Math.max(
            activity.getLastUpdateTimeMillis() + RECORD_INTERVAL_MILLIS,
            nowMillis - grantAgeMillis.getAsLong());
    long lastWriteMillis = Math.min(nowMillis, lastRenewalMillis) + LeaseGrant.EXPIRY_WAIT_MILLIS;
    // A record's time may be from clocks that were corrected before this cluster received it.
    return OptionalLong.of(
        lastWriteMillis
            - partitions.stream()
                .mapToLong(partition ->
                    Math.min(
                        partition.timeMillis(),
                        Objects.requireNonNull(partition.caughtUpTimeMillis())))
                .min()
                .orElseThrow());
  }
}
