package io.batondb.producer;

import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.schema.RowBlock;

/**
 * The content of one request to a partition. A {@link ProducerPipeline} adds the producer, the
 * sequences and the epoch.
 *
 * @param catalogVersion the version of the catalog that the rows were encoded with
 * @param requiredEpoch the only epoch in which the write may be applied, or {@link #ANY_EPOCH}
 */
public record PartitionWrite(
    int tableId,
    long catalogVersion,
    RowBlock rows,
    BatchAttributes attributes,
    long requiredEpoch) {
  public static final long ANY_EPOCH = 0;

  /** Creates a write for any epoch, without attributes. */
  public PartitionWrite(int tableId, long catalogVersion, RowBlock rows) {
    this(tableId, catalogVersion, rows, BatchAttributes.NONE, ANY_EPOCH);
  }

  boolean allowsEpoch(long epoch) {
    return requiredEpoch == ANY_EPOCH || requiredEpoch == epoch;
  }
}
