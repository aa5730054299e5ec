package io.batondb.core.partition.retention;

import io.batondb.core.common.ClusterView;
import io.batondb.core.partition.stream.Horizons;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.RepairState;
import io.batondb.core.port.RowStore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells the row store what one replica no longer needs. It follows the checkpointed state, not the
 * applied one, so that a restart never returns to a position at which a reclaimed row is visible.
 */
public final class Reclaimer {
  private final Supplier<ClusterView> views;
  private final RowStore rowStore;
  private final LongSupplier getTimeMillis;
  private int checkpointedKeyspace = -1;
  private Horizons checkpointedHorizons = Horizons.NONE;

  public Reclaimer(Supplier<ClusterView> views, RowStore rowStore, LongSupplier getTimeMillis) {
    this.getTimeMillis = getTimeMillis;
    this.views = views;
    this.rowStore = rowStore;
  }

  /** Returns what to run once {@code state}, whose rows are in {@code keyspace}, is durable. */
  public Runnable prepareCheckpoint(int keyspace, PartitionState state) {
    Horizons horizons = state.copyHorizons();
    return () -> {
      checkpointedKeyspace = keyspace;
      checkpointedHorizons = horizons;
      reclaimSpace(keyspace);
    };
  }

  /**
   * Drops the tables of {@code keyspace} that the catalog has dropped, and updates the retention of
   * the others. It asks the row store for the tables, which also finds rows that were applied or
   * replayed after a drop.
   */
  public void reclaimSpace(int keyspace) {
    // Rows that have expired only under a time from the future return with its repair.
    Horizons horizons =
        keyspace == checkpointedKeyspace
                && !RepairState.isInFuture(
                    checkpointedHorizons.timeMillis(), getTimeMillis.getAsLong())
            ? checkpointedHorizons
            : Horizons.NONE;
    ClusterView view = views.get();
    for (int tableId : rowStore.listTables(keyspace)) {
      if (view.isDropped(tableId)) {
        rowStore.dropTable(keyspace, tableId);
      } else {
        rowStore.setRetention(keyspace, tableId, horizons.getReclaimable(tableId, view));
      }
    }
  }
}
