package io.batondb.producer;

import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;

/**
 * The content of one request to a partition. A {@link ProducerPipeline} adds the producer, the
 * sequences and the epoch.
 *
 * @param catalogVersion the version of the catalog that the rows were encoded with
 * @param version see {@link Batch#version}
 * @param contentHash see {@link Batch#contentHash}
 * @param requiredEpoch the only epoch in which the write may be applied, or {@link #ANY_EPOCH}
 * @param previousDigest see {@link WriteRequest#previousDigest}
 */
public record PartitionWrite(
    int tableId,
    long catalogVersion,
    RowBlock rows,
    long version,
    long contentHash,
    long requiredEpoch,
    long previousDigest) {
  public static final long ANY_EPOCH = 0;

  /** Creates a write without a {@code previousDigest}. */
  public PartitionWrite(
      int tableId,
      long catalogVersion,
      RowBlock rows,
      long version,
      long contentHash,
      long requiredEpoch) {
    this(tableId, catalogVersion, rows, version, contentHash, requiredEpoch, ChunkDigests.UNKNOWN);
  }

  /** Creates a write for any epoch, with no batch version and no content hash. */
  public PartitionWrite(int tableId, long catalogVersion, RowBlock rows) {
    this(tableId, catalogVersion, rows, 0, 0, ANY_EPOCH);
  }

  boolean allowsEpoch(long epoch) {
    return requiredEpoch == ANY_EPOCH || requiredEpoch == epoch;
  }
}
