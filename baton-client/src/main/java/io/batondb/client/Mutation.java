package io.batondb.client;

import io.batondb.producer.PartitionWrite;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.RowCondition;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One valid, encoded put or delete, or several from {@link #combineAtomically}.
 *
 * @param eventTimeMicros the latest value of the table's version column, or {@link #NO_EVENT_TIME}
 * @param onOutcome null unless the write has an update; gets its outcome before the receipt is
 *     delivered
 */
public record Mutation(
    int partition,
    PartitionWrite write,
    long eventTimeMicros,
    @Nullable Consumer<UpdateOutcome> onOutcome) {
  /** The event time of a delete, and of every row of a table without a version column. */
  public static final long NO_EVENT_TIME = 0;

  public Mutation(int partition, PartitionWrite write) {
    this(partition, write, NO_EVENT_TIME, null);
  }

  /** Returns this mutation with a {@link PartitionWrite#requiredEpoch}. */
  public Mutation withRequiredEpoch(long epoch) {
    return new Mutation(
        partition,
        new PartitionWrite(
            write.tableId(), write.catalogVersion(), write.rows(), write.attributes(), epoch),
        eventTimeMicros,
        onOutcome);
  }

  Mutation withAttributes(BatchAttributes attributes) {
    return new Mutation(
        partition,
        new PartitionWrite(
            write.tableId(),
            write.catalogVersion(),
            write.rows(),
            attributes,
            write.requiredEpoch()),
        eventTimeMicros,
        onOutcome);
  }

  Mutation withUpdates(List<RowUpdate> updates, Consumer<UpdateOutcome> outcomeListener) {
    return new Mutation(
        partition,
        withAttributes(BatchAttributes.NONE.withUpdates(updates)).write,
        NO_EVENT_TIME,
        outcomeListener);
  }

  /** Returns the partial writes that the puts of a {@link BatchAttributes#rowWidth} stand for. */
  Mutation toPartialWrite(Consumer<UpdateOutcome> outcomeListener) {
    var positions = new BitSet();
    positions.set(0, write.attributes().rowWidth() - 1);
    var updates = new ArrayList<RowUpdate>();
    for (RowBlock.Reader row = write.rows().createReader(); row.advance(); ) {
      updates.add(
          new RowUpdate(
              RowCondition.ALWAYS, row.isDelete() ? null : positions, write.rows().rowCount() > 1));
    }
    return withUpdates(updates, outcomeListener);
  }

  /** Encodes each of {@code rows}, and passes the results to {@link #combineAtomically}. */
  public static <T> Mutation encodeAtomically(
      List<T> rows, Function<? super T, Mutation> encodeRow) {
    var mutations = new ArrayList<Mutation>(rows.size());
    for (T row : rows) {
      try {
        mutations.add(encodeRow.apply(row));
      } catch (BatonException e) {
        throw rows.size() == 1 ? e : e.withContext("the row at index=" + mutations.size());
      }
    }
    return combineAtomically(mutations);
  }

  /** Returns the size of the rows and of their conditions. */
  public int countBytes() {
    int byteCount = write.rows().length();
    List<RowUpdate> updates = write.attributes().updates();
    for (int index = 0; index < updates.size(); index++) {
      byteCount += updates.get(index).condition().estimateBytes();
    }
    return byteCount;
  }

  /**
   * Returns one mutation with the rows of {@code mutations}, which come from one {@link
   * TableHandle}. It is sent in one batch, which is saved and read as a whole. Either none has an
   * update, or all have, and then the first gets their one outcome.
   *
   * @throws BatonException unless they have one partition key, and fit in the limit of a row
   */
  public static Mutation combineAtomically(List<Mutation> mutations) {
    if (mutations.isEmpty()) {
      throw BatonException.invalid("an atomic write needs at least one row");
    }
    Mutation first = mutations.get(0);
    byte[] partitionKey = first.copyPartitionKey();
    long byteCount = 0;
    for (int index = 0; index < mutations.size(); index++) {
      if (!Arrays.equals(mutations.get(index).copyPartitionKey(), partitionKey)) {
        throw BatonException.invalid(
            "the row at index=%d has another partition key than the first; an atomic write needs one for all rows",
            index);
      }
      byteCount += mutations.get(index).countBytes();
    }
    if (mutations.size() > 1 && byteCount > Limits.MAX_ROW_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the rows of the atomic write have %d bytes; the limit is %d"
              .formatted(byteCount, Limits.MAX_ROW_BYTES));
    }
    var combined =
        new Mutation(
            first.partition,
            combineWrites(mutations.stream().map(Mutation::write).toList()),
            mutations.stream().mapToLong(Mutation::eventTimeMicros).max().orElseThrow(),
            first.onOutcome);
    if (first.onOutcome == null || mutations.size() == 1) {
      return combined;
    }
    List<RowUpdate> updates =
        combined.write.attributes().updates().stream()
            .map(update ->
                new RowUpdate(update.condition(), update.writtenColumns(), /* atomic= */ true))
            .toList();
    RowUpdate.validateBatch(updates, combined.write.rows());
    return combined.withUpdates(updates, first.onOutcome);
  }

  /** Returns the key of the first row. */
  byte[] copyKey() {
    RowBlock.Reader row = write.rows().createReader();
    row.advance();
    return row.copyKey();
  }

  private byte[] copyPartitionKey() {
    byte[] key = copyKey();
    return Arrays.copyOf(key, RowKeys.getPrefixLength(key, 0));
  }

  /** Returns {@code writes}, which differ only in their rows and updates, as one batch. */
  public static PartitionWrite combineWrites(List<PartitionWrite> writes) {
    PartitionWrite first = writes.get(0);
    if (writes.size() == 1) {
      return first;
    }
    var combined = new RowBlock.Builder();
    var updates = new ArrayList<RowUpdate>();
    int rowWidth = 0;
    for (PartitionWrite write : writes) {
      rowWidth = Math.max(rowWidth, write.attributes().rowWidth());
      updates.addAll(write.attributes().updates());
      RowBlock.Reader reader = write.rows().createReader();
      while (reader.advance()) {
        combined.add(reader, RowBlock.NO_VERSION);
      }
    }
    return new PartitionWrite(
        first.tableId(),
        first.catalogVersion(),
        combined.build(),
        BatchAttributes.NONE.withRowWidth(rowWidth).withUpdates(updates),
        first.requiredEpoch());
  }

  /**
   * Returns the receipt of the row at {@code index} of a batch whose first row has {@code first}.
   */
  public static Receipt computeRowReceipt(Receipt first, int index) {
    return new Receipt(first.epoch(), first.partition(), first.position() + index, first.version());
  }
}
