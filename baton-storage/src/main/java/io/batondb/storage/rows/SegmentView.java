package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.util.List;
import org.rocksdb.RocksDBException;

/** The files of a segment at one moment. Thread-safe. */
interface SegmentView {
  /** Returns a reader that may omit the rows which {@code retention} has forgotten. */
  Reader openReader(long segmentId, Retention retention);

  /** The files of one read. */
  interface Reader extends AutoCloseable {
    /** Closes the previous cursors, and returns those for {@code interval}. */
    List<RowCursor> openCursors(KeyInterval interval, RowSources.Mode mode);

    /** Marks the families whose iterator has found damage. */
    default void checkIterators() throws RocksDBException {}

    @Override
    default void close() {}
  }
}
