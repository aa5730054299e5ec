package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.storage.rows.RowSources.Mode;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** The column families of one read, and its open iterators. It is used on a reader thread. */
final class FamilyReader implements SegmentView.Reader {
  private final long segmentId;
  private final FileView view;
  private final List<Family> families;
  private final List<RocksIterator> iterators = new ArrayList<>();

  /** The options and bounds of the iterators, or nothing if those are the view's own. */
  private List<AbstractNativeReference> resources = List.of();

  private KeyInterval openInterval = KeyInterval.ALL;

  FamilyReader(FileView view, long segmentId, Retention retention) {
    this.view = view;
    this.segmentId = segmentId;
    families = new ArrayList<>(view.getFamilies(segmentId));
    families.removeIf(family -> retention.isForgotten(family.getName().endMicros()));
  }

  @Override
  public List<RowCursor> openCursors(KeyInterval interval, Mode mode) {
    close();
    openInterval = interval;
    ReadOptions options = mode == Mode.POOLED ? null : createOptions(interval, mode);
    List<RowCursor> cursors = new ArrayList<>();
    for (Family family : families) {
      iterators.add(
          options == null
              ? view.acquireIterator(family, interval)
              : view.createIterator(family, options));
      cursors.add(new FileCursor(iterators.getLast(), segmentId, interval));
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
    return new Slice(RowFormat.createFileKey(segmentId, orderedKey, 0, orderedKey.length));
  }

  @Override
  public void checkIterators() throws RocksDBException {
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
