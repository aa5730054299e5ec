package io.batondb.protocol.message;

import io.batondb.protocol.BatonException;

/**
 * The sequences of an inbound link: a source position in the high 43 bits, and a backfill step in
 * the low 20.
 *
 * <p>With step 0, the target partition has every row up to the position. Any other step says that a
 * backfill is incomplete. The pages of the snapshot at position {@code p} lie between the complete
 * sequences of {@code p - 1} and {@code p}, so the cursor refuses them once it has reached any
 * later snapshot or row.
 */
public final class LinkSequence {
  private static final int STEP_BITS = 20;
  private static final long STEP_MASK = (1L << STEP_BITS) - 1;

  /** The step of the empty batch that announces a backfill. It belongs to no snapshot. */
  private static final long ANNOUNCEMENT_STEP = 1;

  private LinkSequence() {}

  /**
   * Returns the sequence that covers every row up to {@code position}.
   *
   * @throws BatonException if the position does not fit
   */
  public static long forPosition(long position) {
    if (position > Long.MAX_VALUE >> STEP_BITS) {
      throw BatonException.invalid(
          "position=%d exceeds the limit=%d of a link", position, Long.MAX_VALUE >> STEP_BITS);
    }
    return position << STEP_BITS;
  }

  /**
   * Returns the sequence that announces a backfill after {@code cursor}, which is {@code cursor} if
   * it is incomplete.
   */
  public static long forAnnouncement(long cursor) {
    return isComplete(cursor) ? cursor + ANNOUNCEMENT_STEP : cursor;
  }

  /**
   * Returns the sequence of the next page after {@code cursor} of the snapshot at {@code position}.
   *
   * @throws BatonException if the steps are used up
   */
  public static long forNextPage(long position, long cursor) {
    long sequence = Math.max(cursor, forPosition(position - 1) + ANNOUNCEMENT_STEP) + 1;
    if (sequence >= forPosition(position)) {
      throw BatonException.invalid(
          "the snapshot at position=%d needs more than %d batches for one target partition",
          position, STEP_MASK);
    }
    return sequence;
  }

  public static boolean isComplete(long sequence) {
    return (sequence & STEP_MASK) == 0;
  }

  public static boolean isAnnouncement(long sequence) {
    return (sequence & STEP_MASK) == ANNOUNCEMENT_STEP;
  }

  /** Returns the position of {@code sequence}, rounded down if it is incomplete. */
  public static long getPosition(long sequence) {
    return sequence >> STEP_BITS;
  }
}
