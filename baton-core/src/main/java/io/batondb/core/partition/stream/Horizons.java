package io.batondb.core.partition.stream;

import io.batondb.core.common.ClusterView;
import io.batondb.core.port.Retention;
import java.util.Map;

/**
 * The stream time and the horizons of a partition at one position, for a snapshot or a checkpointed
 * state.
 */
public record Horizons(long timeMillis, Map<Integer, TableHorizon> horizonsByTable) {
  public static final Horizons NONE = new Horizons(0, Map.of());

  private TableHorizon getHorizon(int tableId) {
    return horizonsByTable.getOrDefault(tableId, TableHorizon.NONE);
  }

  /** Returns the retention that defines the table's contents at this position. */
  public Retention getVisible(int tableId, ClusterView view) {
    return new Retention(
        view.findExpiryRule(tableId), timeMillis * 1000, getHorizon(tableId).version());
  }

  /** Returns the retention for a disk or a copy, whose stream a failover may still rewind. */
  public Retention getReclaimable(int tableId, ClusterView view) {
    return getHorizon(tableId).getReclaimable(view.findExpiryRule(tableId));
  }
}
