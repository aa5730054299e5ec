package io.batondb.client;

import io.batondb.producer.PartitionWrite;

/** One valid, encoded put or delete. */
public record Mutation(int partition, PartitionWrite write) {
  /** Returns this mutation with a {@link PartitionWrite#requiredEpoch}. */
  public Mutation withRequiredEpoch(long epoch) {
    return new Mutation(
        partition,
        new PartitionWrite(write.tableId(), write.catalogVersion(), write.rows(), 0, 0, epoch));
  }
}
