package io.batondb.core.partition.stream;

import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * Tells a load whose cursor was released from one whose chunks a failover has all lost. An ended
 * load without a cursor counts as released if it opened before the partition's cutoff. So before
 * the cutoff passes a load that has no cursor, the leader gives it one.
 */
public final class ReleasedLoads {
  private ReleasedLoads() {}

  /** Returns whether {@code load}, which has no cursor, counts as released. */
  public static boolean isReleased(LoadRecord load, long cutoffMillis) {
    return load.hasEnded() && load.openedAtMillis() < cutoffMillis;
  }

  /** Returns the cursor that a complete {@code load} had, if it counts as released, else 0. */
  public static long findReleasedSequence(@Nullable LoadRecord load, long cutoffMillis) {
    Long chunkCount = load != null && isReleased(load, cutoffMillis) ? load.chunkCount() : null;
    return chunkCount == null ? 0 : chunkCount + 1;
  }

  /** Returns the empty chunk 0 of {@code load}, as its producer would have had it appended. */
  public static Batch createOpeningBatch(LoadRecord load, int partition, int partitionCount) {
    ProducerId producer = ProducerId.forLoad(load.tableId(), load.loadId());
    boolean isAnchor = partition == producer.getAnchorPartition(partitionCount);
    long contentHash = isAnchor ? RowBlock.EMPTY.computeHash() : ContentHashes.UNKNOWN;
    BatchAttributes attributes = BatchAttributes.forChunk(load.rowVersion(), contentHash);
    return new Batch(
        producer, 0, 1, 0, load.tableId(), attributes, RowBlock.EMPTY, load.rowVersion());
  }
}
