package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowTags;
import org.jspecify.annotations.Nullable;

/**
 * How the leader has decided a {@link RowUpdate}.
 *
 * @param tag that of the written row, {@link RowTags#CONDITION_FAILED} or {@link RowTags#REFUSED}
 * @param currentRow if the condition has failed: the row with its version, no row if there is none,
 *     or null if it exceeds {@link #MAX_ROW_BYTES}. A duplicate gets the row at the time of its own
 *     arrival. Atomic updates get the rows of all that have a condition, up to {@link
 *     #MAX_ATOMIC_BYTES}.
 * @param refusal why the row is refused, or null
 */
public record UpdateOutcome(long tag, @Nullable RowBlock currentRow, @Nullable Failure refusal) {
  /** A larger row must be read, so that the budgets of reads bound its memory. */
  public static final int MAX_ROW_BYTES = 8 << 10;

  public static final int MAX_ATOMIC_BYTES = RowUpdate.MAX_BATCH_SIZE * MAX_ROW_BYTES;

  public static UpdateOutcome forWrittenRow(long tag) {
    return new UpdateOutcome(tag, null, null);
  }

  public static UpdateOutcome forRefusal(Failure refusal) {
    return new UpdateOutcome(RowTags.REFUSED, null, refusal);
  }

  public boolean isApplied() {
    return tag != RowTags.CONDITION_FAILED && tag != RowTags.REFUSED;
  }
}
