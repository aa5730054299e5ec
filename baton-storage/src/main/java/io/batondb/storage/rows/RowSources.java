package io.batondb.storage.rows;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** The files and buffers of one read, and its open iterators. It is used on a reader thread. */
final class RowSources implements AutoCloseable {
  private final Segment segment;
  private final FileView view;

  /** They are selected once, so that all intervals of the read see the same writes. */
  private final List<SortedRows> bufferedRows = new ArrayList<>();

  private final List<Family> families;
  private final List<RocksIterator> iterators = new ArrayList<>();

  /** The options and bounds of the iterators, or nothing if those are the view's own. */
  private List<AbstractNativeReference> resources = List.of();

  private KeyInterval openInterval = KeyInterval.ALL;

  /** How the iterators of a look-up pass the keys that a sweep has deleted. */
  enum Mode {
    /** They fail at a long run of them, even beyond the interval. This is the cheapest mode. */
    POOLED,
    /** They fail at a long run within the interval. */
    BOUNDED,
    UNLIMITED
  }

  RowSources(ReadQueue.Read read, KeyInterval interval) {
    segment = read.segment().get();
    view = read.files().get();
    for (Shared<WriteBuffer> buffer : read.buffers()) {
      buffer.get().selectRows(interval, bufferedRows);
    }
    families = new ArrayList<>(view.getFamilies(segment.getId()));
    families.removeIf(family -> read.query().retention().isForgotten(family.getName().endMicros()));
  }

  /**
   * Closes the previous cursors, and returns those for {@code interval}, the oldest source first.
   */
  List<RowCursor> openCursors(KeyInterval interval, Mode mode) {
    close();
    openInterval = interval;
    ReadOptions options = mode == Mode.POOLED ? null : createOptions(interval, mode);
    List<RowCursor> cursors = new ArrayList<>();
    for (Family family : families) {
      iterators.add(
          options == null
              ? view.acquireIterator(family, interval)
              : view.createIterator(family, options));
      cursors.add(new FileCursor(iterators.getLast(), segment.getId(), interval));
    }
    for (SortedRows rows : bufferedRows) {
      cursors.add(rows.openCursor(segment.getTableId(), interval));
    }
    return cursors;
  }

  private ReadOptions createOptions(KeyInterval interval, Mode mode) {
    Slice lower = createBound(interval.lower());
    Slice upper = createBound(interval.getUpper());
    ReadOptions options = view.createLookupOptions(mode != Mode.UNLIMITED);
    resources = List.of(options, lower, upper);
    return options.setIterateLowerBound(lower).setIterateUpperBound(upper);
  }

  private Slice createBound(byte[] orderedKey) {
    return new Slice(RowFormat.createFileKey(segment.getId(), orderedKey, 0, orderedKey.length));
  }

  /** Marks the families whose iterator has found damage. */
  void checkIterators() throws RocksDBException {
    for (int index = 0; index < iterators.size(); index++) {
      try {
        iterators.get(index).status();
      } catch (RocksDBException failure) {
        // A pooled iterator that this read has not positioned has the status of an earlier one.
        if (!ScanCursor.isSkipLimit(failure)) {
          families.get(index).markDamaged(failure);
        }
      }
    }
  }

  @Override
  public void close() {
    for (int index = 0; index < iterators.size(); index++) {
      if (resources.isEmpty()) {
        view.releaseIterator(families.get(index), openInterval, iterators.get(index));
      } else {
        iterators.get(index).close();
      }
    }
    iterators.clear();
    resources.forEach(AbstractNativeReference::close);
    resources = List.of();
  }
}
