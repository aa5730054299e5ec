package io.batondb.storage.rows;

import java.io.IOException;

/**
 * Iterates over the rows of one source that lie in a {@link KeyInterval}, one per key. It starts
 * before the first.
 */
interface RowCursor {
  /** Moves to the next row, and returns false if there is none. */
  boolean advance() throws IOException;

  /** Returns the current row, which is valid until {@link #advance}. */
  StoredRow getRow();

  /**
   * Returns whether the current key was removed, so that its rows in older sources do not count.
   */
  boolean hidesOlderRows();
}
