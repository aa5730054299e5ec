package io.batondb.client;

import io.batondb.producer.PartitionWrite;
import io.batondb.protocol.message.BatchAttributes;

/** One valid, encoded put or delete. */
public record Mutation(int partition, PartitionWrite write) {
  /** Returns this mutation with a {@link PartitionWrite#requiredEpoch}. */
  public Mutation withRequiredEpoch(long epoch) {
    return new Mutation(
        partition,
        new PartitionWrite(
            write.tableId(), write.catalogVersion(), write.rows(), BatchAttributes.NONE, epoch));
  }
}
