package io.batondb.storage.rows;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;

/** The files and buffers of one read, and its open iterators. It is used on a reader thread. */
final class RowSources implements AutoCloseable {
  private final int tableId;
  private final SegmentView.Reader files;

  /** They are selected once, so that all intervals of the read see the same writes. */
  private final List<SortedRows> bufferedRows = new ArrayList<>();

  /** How the iterators of a look-up pass the keys that a sweep has deleted. */
  enum Mode {
    /** They fail at a long run of them, even beyond the interval. This is the cheapest mode. */
    POOLED,
    /** They fail at a long run within the interval. */
    BOUNDED,
    UNLIMITED
  }

  RowSources(ReadQueue.Read read, KeyInterval interval) {
    Segment segment = read.segment().get();
    tableId = segment.getTableId();
    for (Shared<WriteBuffer> buffer : read.buffers()) {
      buffer.get().selectRows(interval, bufferedRows);
    }
    files = read.files().get().openReader(segment.getId(), read.query().retention());
  }

  /**
   * Closes the previous cursors, and returns those for {@code interval}, the oldest source first.
   */
  List<RowCursor> openCursors(KeyInterval interval, Mode mode) {
    List<RowCursor> cursors = new ArrayList<>(files.openCursors(interval, mode));
    for (SortedRows rows : bufferedRows) {
      cursors.add(rows.openCursor(tableId, interval));
    }
    return cursors;
  }

  /** See {@link SegmentView.Reader#checkIterators}. */
  void checkIterators() throws RocksDBException {
    files.checkIterators();
  }

  @Override
  public void close() {
    files.close();
  }
}
