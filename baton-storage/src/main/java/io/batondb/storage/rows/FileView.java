package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/**
 * The contents of RocksDB at one moment. Thread-safe; it must not be closed while an iterator is
 * acquired.
 */
final class FileView implements SegmentView, AutoCloseable {
  /** The deleted entries that one step of a look-up may pass, which takes about a millisecond. */
  static final int MAX_SKIPPED_ENTRIES = 4096;

  private final RocksDB database;
  private final List<Family> families;
  private final Map<Long, List<Family>> familiesBySegment = new ConcurrentHashMap<>();
  private final org.rocksdb.Snapshot snapshot;
  private final ReadOptions lookupOptions;
  private final ReadOptions scanOptions = new ReadOptions();

  /** At most one per family and reader thread. Creating an iterator costs more than a look-up. */
  private final Map<Family, Deque<RocksIterator>> idleIterators = new ConcurrentHashMap<>();

  FileView(RocksDB database, List<Family> families) {
    this.database = database;
    this.families = families;
    snapshot = database.getSnapshot();
    lookupOptions = createLookupOptions(true);
    scanOptions.setSnapshot(snapshot).setTotalOrderSeek(true).setFillCache(false);
  }

  @Override
  public Reader openReader(long segmentId, Retention retention) {
    return new FamilyReader(this, segmentId, retention);
  }

  /** Returns the families in which {@code segmentId} may have rows. */
  List<Family> getFamilies(long segmentId) {
    return familiesBySegment.computeIfAbsent(
        segmentId,
        id -> families.stream().filter(family -> family.getSegmentIds().contains(id)).toList());
  }

  /** With {@code limited}, an iterator fails beyond {@link #MAX_SKIPPED_ENTRIES}. */
  ReadOptions createLookupOptions(boolean limited) {
    return new ReadOptions()
        .setSnapshot(snapshot)
        .setPrefixSameAsStart(true)
        .setMaxSkippableInternalKeys(limited ? MAX_SKIPPED_ENTRIES : 0);
  }

  /** Returns an iterator that the caller closes. */
  RocksIterator createIterator(Family family, ReadOptions options) {
    return database.newIterator(family.getHandle(), options);
  }

  RocksIterator acquireIterator(Family family, KeyInterval interval) {
    if (!interval.singlePartitionKey()) {
      return createIterator(family, scanOptions);
    }
    RocksIterator iterator = getIdleIterators(family).pollFirst();
    return iterator != null ? iterator : createIterator(family, lookupOptions);
  }

  private Deque<RocksIterator> getIdleIterators(Family family) {
    return idleIterators.computeIfAbsent(family, _ -> new ConcurrentLinkedDeque<>());
  }

  void releaseIterator(Family family, KeyInterval interval, RocksIterator iterator) {
    if (interval.singlePartitionKey()) {
      getIdleIterators(family).addFirst(iterator);
    } else {
      iterator.close();
    }
  }

  /**
   * Closes the pooled iterators, which keep the files that compaction has replaced on disk and in
   * use.
   */
  void closeIdleIterators() {
    for (Deque<RocksIterator> iterators : idleIterators.values()) {
      for (int count = iterators.size(); count > 0; count--) {
        RocksIterator iterator = iterators.pollLast();
        if (iterator != null) {
          iterator.close();
        }
      }
    }
  }

  @Override
  public void close() {
    closeIdleIterators();
    lookupOptions.close();
    scanOptions.close();
    database.releaseSnapshot(snapshot);
  }
}
