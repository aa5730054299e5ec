package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowTags;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write requires of the current row with its key. All parts must hold. The arguments are
 * never modified.
 *
 * @param tag the row's {@link RowTags tag}, or {@link RowTags#NONE} for any
 * @param comparisons a missing row has null in every column
 */
public record RowCondition(Presence presence, long tag, List<FieldComparison> comparisons) {
  /** The most comparisons of one write, which may have several rows. */
  public static final int MAX_COMPARISON_COUNT = 1024;

  public static final RowCondition ALWAYS = new RowCondition(Presence.ANY, RowTags.NONE, List.of());

  private static final byte[] NULL_FIELDS = {};
  private static final int COMPARISON_OVERHEAD_BYTES = 48;

  /** Whether the row must exist. The ordinal is sent on the wire. */
  public enum Presence {
    ANY,
    ABSENT,
    PRESENT
  }

  /** Returns whether the outcome depends on the row, and so tells the writer about it. */
  public boolean isRestrictive() {
    return presence != Presence.ANY || tag != RowTags.NONE || !comparisons.isEmpty();
  }

  /** Returns the memory that the comparisons take. */
  public int estimateBytes() {
    int byteCount = 0;
    for (FieldComparison comparison : comparisons) {
      byteCount += COMPARISON_OVERHEAD_BYTES + comparison.operands().length;
    }
    return byteCount;
  }

  /**
   * Evaluates the condition for a row with {@code version}. {@code value} is null if there is no
   * row.
   */
  public boolean isSatisfiedBy(long version, byte @Nullable [] value) {
    if (presence == (value == null ? Presence.PRESENT : Presence.ABSENT)) {
      return false;
    }
    if (tag != RowTags.NONE
        && (value == null || RowTags.computeTag(version, value, 0, value.length) != tag)) {
      return false;
    }
    for (FieldComparison comparison : comparisons) {
      if (!comparison.isSatisfiedBy(value == null ? NULL_FIELDS : value)) {
        return false;
      }
    }
    return true;
  }
}
