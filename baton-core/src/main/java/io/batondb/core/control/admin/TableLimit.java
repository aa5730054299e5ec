package io.batondb.core.control.admin;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.control.ControlContext;

/**
 * Bounds the heap that tables take on each replica. A replica cannot refuse a committed row, so the
 * bound applies when a table is created.
 */
public final class TableLimit {
  /**
   * A table on one replica takes a third of this in the row store, and as much again during a
   * snapshot.
   */
  private static final int SEGMENT_BYTES = 1 << 10;

  /** Segments get 1/16 of the heap, and cursors 1/4. */
  private static final int CURSOR_BUDGET_DIVISOR = 4;

  private static final int MIN_LIMIT = 32;

  private TableLimit() {}

  /**
   * Returns how many tables the server of either cluster with the least heap per replica can hold.
   */
  static long getMaxTableCount(ControlContext context) {
    return Math.max(
        MIN_LIMIT,
        context.peers().getPairCursorBudgetBytes() / CURSOR_BUDGET_DIVISOR / SEGMENT_BYTES);
  }

  public static ResourceUsage getUsage(ControlContext context) {
    return new ResourceUsage(
        "tables", context.metadata().getCatalog().tables().size(), getMaxTableCount(context));
  }
}
