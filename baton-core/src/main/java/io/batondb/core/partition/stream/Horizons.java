package io.batondb.core.partition.stream;

import io.batondb.core.common.ClusterView;
import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import java.util.HashMap;
import java.util.Map;

/**
 * The stream time and the horizons of a partition at one position, for a snapshot or a checkpointed
 * state.
 */
public record Horizons(long timeMillis, Map<Integer, TableHorizon> horizonsByTable) {
  public static final Horizons NONE = new Horizons(0, Map.of());

  /**
   * Returns the horizons for a copy of the rows. Rows that have expired only under a time from the
   * future return with its repair, so the copy must have them.
   *
   * @param nowMillis the agreed time, or 0 if it is not confirmed
   */
  public Horizons limitExpiry(long nowMillis) {
    if (!RepairState.isInFuture(timeMillis, nowMillis)) {
      return this;
    }
    var limited = new HashMap<>(horizonsByTable);
    limited.replaceAll(
        (_, horizon) -> new TableHorizon(horizon.version(), horizon.reclaimVersion(), 0));
    return new Horizons(timeMillis, limited);
  }

  private TableHorizon getHorizon(int tableId) {
    return horizonsByTable.getOrDefault(tableId, TableHorizon.NONE);
  }

  /** Returns the retention that defines the table's contents at this position. */
  public Retention getVisible(int tableId, ClusterView view) {
    return Retention.atTime(
        view.findExpiryRule(tableId), timeMillis * 1000, getHorizon(tableId).version());
  }

  /** Returns the retention for a disk or a copy, whose stream a failover may still rewind. */
  public Retention getReclaimable(int tableId, ClusterView view) {
    ExpiryRule rule = view.findExpiryRule(tableId);
    Retention reclaimable = getHorizon(tableId).getReclaimable(rule);
    // A repair of the time knows no shift, so it may leave the stream's reclaim time too late.
    return rule != null
            && rule.hasChanged()
            && reclaimable.timeMicros() > rule.shiftTime(timeMillis * 1000)
        ? Retention.atTime(rule, timeMillis * 1000, reclaimable.horizon())
        : reclaimable;
  }
}
