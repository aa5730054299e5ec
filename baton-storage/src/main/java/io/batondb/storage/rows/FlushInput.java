package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import org.jspecify.annotations.Nullable;

/** The buffered mutations of one segment, and its retention when they were sealed. */
record FlushInput(long segmentId, int tableId, WriteBuffer buffer, Retention retention) {
  /** Returns the rule by which the rows go to windows, or null if they are permanent. */
  @Nullable ExpiryRule findWindowRule() {
    ExpiryRule rule = retention.rule();
    return rule != null && rule.isMonotonic() ? rule : null;
  }

  /** Returns whether it has a delete or a removal. */
  boolean hasDeletes() {
    return buffer.hasDeletes(tableId);
  }

  /** Returns whether it may go to a packed run, which has no removals and no range deletes. */
  boolean isPackable(long maxBytes) {
    if (hasDeletes() && (buffer.getArena().hasRemovals() || buffer.getArena().hasRangeDeletes())) {
      return false;
    }
    long byteCount = 0;
    for (SortedRows.Cursor cursor = openCursor(); byteCount <= maxBytes && cursor.advance(); ) {
      byteCount += cursor.getRow().getByteCount();
    }
    return byteCount <= maxBytes;
  }

  SortedRows.Cursor openCursor() {
    return buffer.sortAllRows().openCursor(tableId, KeyInterval.ALL);
  }
}
