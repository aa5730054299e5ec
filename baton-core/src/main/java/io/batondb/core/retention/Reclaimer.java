package io.batondb.core.retention;

import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.RowStore;
import io.batondb.core.stream.Horizons;
import io.batondb.core.stream.PartitionState;
import io.batondb.core.stream.RepairState;
import java.util.function.LongSupplier;

/**
 * Tells the row store what one replica no longer needs. It follows the saved state, not the applied
 * one, so that a restart never returns to a position at which a reclaimed row is visible.
 */
public final class Reclaimer {
  private final MetadataCache metadata;
  private final RowStore rowStore;
  private final LongSupplier getTimeMillis;
  private int savedKeyspace = -1;
  private Horizons savedHorizons = Horizons.NONE;

  public Reclaimer(MetadataCache metadata, RowStore rowStore, LongSupplier getTimeMillis) {
    this.getTimeMillis = getTimeMillis;
    this.metadata = metadata;
    this.rowStore = rowStore;
  }

  /** Returns what to run once {@code state}, whose rows are in {@code keyspace}, is durable. */
  public Runnable prepareSave(int keyspace, PartitionState state) {
    Horizons horizons = state.copyHorizons();
    return () -> {
      savedKeyspace = keyspace;
      savedHorizons = horizons;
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
        keyspace == savedKeyspace
                && !RepairState.isInFuture(savedHorizons.timeMillis(), getTimeMillis.getAsLong())
            ? savedHorizons
            : Horizons.NONE;
    for (int tableId : rowStore.listTables(keyspace)) {
      if (metadata.isDropped(tableId)) {
        rowStore.dropTable(keyspace, tableId);
      } else {
        rowStore.setRetention(keyspace, tableId, horizons.getReclaimable(tableId, metadata));
      }
    }
  }
}
