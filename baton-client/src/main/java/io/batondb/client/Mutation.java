package io.batondb.client;

import io.batondb.producer.PartitionWrite;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.schema.RowBlock;
import java.util.List;

/** One valid, encoded put or delete. */
public record Mutation(int partition, PartitionWrite write) {
  /** Returns this mutation with a {@link PartitionWrite#requiredEpoch}. */
  public Mutation withRequiredEpoch(long epoch) {
    return new Mutation(
        partition,
        new PartitionWrite(
            write.tableId(), write.catalogVersion(), write.rows(), BatchAttributes.NONE, epoch));
  }

  /** Returns {@code writes}, which differ only in their rows, as one batch. */
  public static PartitionWrite combineWrites(List<PartitionWrite> writes) {
    PartitionWrite first = writes.get(0);
    if (writes.size() == 1) {
      return first;
    }
    var combined = new RowBlock.Builder();
    for (PartitionWrite write : writes) {
      RowBlock.Reader reader = write.rows().createReader();
      while (reader.advance()) {
        combined.add(reader, RowBlock.NO_VERSION);
      }
    }
    return new PartitionWrite(
        first.tableId(),
        first.catalogVersion(),
        combined.build(),
        BatchAttributes.NONE,
        first.requiredEpoch());
  }

  /**
   * Returns the receipt of the row at {@code index} of a batch whose first row has {@code first}.
   */
  public static Receipt computeRowReceipt(Receipt first, int index) {
    return new Receipt(first.epoch(), first.partition(), first.position() + index, first.version());
  }
}
