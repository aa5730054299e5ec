package io.batondb.protocol.message;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.ValueFields;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the write of one row depend on the current row with its key. The leader decides it behind
 * all earlier writes, and appends a whole row, or none if the condition fails.
 *
 * @param writtenColumns for a partial write, the {@link ValueFields positions} that it sets; null
 *     if it replaces or deletes the row. Never modified.
 * @param atomic whether all updates of the batch are applied or none, and have one outcome
 */
public record RowUpdate(RowCondition condition, @Nullable BitSet writtenColumns, boolean atomic) {
  /**
   * The most updates in a batch. Each may produce a row of the largest size, and all fit in a
   * request.
   */
  public static final int MAX_BATCH_SIZE = 15;

  /**
   * The most atomic updates in a batch. Their result is refused if it exceeds that of the above.
   */
  public static final int MAX_ATOMIC_BATCH_SIZE = 1000;

  public RowUpdate(RowCondition condition, @Nullable BitSet writtenColumns) {
    this(condition, writtenColumns, false);
  }

  /** Returns whether {@code updates}, which are those of one batch, have one outcome. */
  public static boolean isAtomic(List<RowUpdate> updates) {
    return !updates.isEmpty() && updates.get(0).atomic;
  }

  /**
   * Checks that {@code updates} can be those of a batch with {@code rows}.
   *
   * @throws BatonException if their number, that of their comparisons, or a key is invalid
   */
  public static void validateBatch(List<RowUpdate> updates, RowBlock rows) {
    boolean atomic = isAtomic(updates);
    int maxCount = atomic ? MAX_ATOMIC_BATCH_SIZE : MAX_BATCH_SIZE;
    if (updates.size() != rows.rowCount() || updates.size() > maxCount) {
      throw BatonException.invalid(
          "updateCount=%d must equal rowCount=%d, and be at most %d",
          updates.size(), rows.rowCount(), maxCount);
    }
    Set<ByteBuffer> keys = updates.size() == 1 ? null : new HashSet<>();
    RowBlock.Reader row = rows.createReader();
    int comparisonCount = 0;
    for (RowUpdate update : updates) {
      row.advance();
      if ((update.writtenColumns != null && row.isDelete())
          || update.atomic != atomic
          || (keys != null && !keys.add(ByteBuffer.wrap(row.copyKey())))) {
        throw BatonException.invalid(
            "the updates of a batch need distinct keys, all or none must be atomic, and a partial one cannot be a delete");
      }
      comparisonCount = (atomic ? comparisonCount : 0) + update.condition.comparisons().size();
      if (comparisonCount > RowCondition.MAX_COMPARISON_COUNT) {
        throw BatonException.invalid(
            "the write has more than %d comparisons", RowCondition.MAX_COMPARISON_COUNT);
      }
    }
  }

  /** Returns a hash of everything that the update adds to its row. */
  public long computeHash() {
    var fields = new RowBlock.Builder();
    for (FieldComparison comparison : condition.comparisons()) {
      fields.add(
          new byte[] {(byte) comparison.operator().ordinal()},
          comparison.operands(),
          comparison.position());
    }
    fields.add(
        new byte[] {(byte) condition.presence().ordinal(), (byte) (atomic ? 1 : 0)},
        writtenColumns == null ? null : writtenColumns.toByteArray(),
        condition.tag());
    return fields.build().computeHash();
  }
}
