package io.batondb.core.control.admin;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.control.ControlContext;

/**
 * Bounds the heap that tables take on each replica. A replica cannot refuse a committed row, so the
 * bound applies when a table is created.
 */
public final class TableLimit {
  /**
   * A table on one replica takes a third of 1 KiB in the row store, and as much again during a
   * snapshot. The rest is for 16 runs of 250 bytes: one per expiry window, and the unmerged ones.
   */
  private static final int SEGMENT_BYTES = 5 << 10;

  /** Segments and their runs get 5/16 of the heap, and cursors 1/4. */
  private static final double CURSOR_BUDGET_SHARE = 1.25;

  private static final int MIN_LIMIT = 32;

  private TableLimit() {}

  /**
   * Returns how many tables the server of either cluster with the least heap per replica can hold.
   */
  static long getMaxTableCount(ControlContext context) {
    return Math.max(
        MIN_LIMIT,
        (long) (context.peers().getPairCursorBudgetBytes() * CURSOR_BUDGET_SHARE / SEGMENT_BYTES));
  }

  public static ResourceUsage getUsage(ControlContext context) {
    return new ResourceUsage(
        "tables", context.metadata().getCatalog().tables().size(), getMaxTableCount(context));
  }
}
