package io.batondb.storage.rows;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/**
 * The contents of RocksDB at one moment. Thread-safe; it must not be closed while an iterator is
 * acquired.
 */
final class FileView implements AutoCloseable {
  private final RocksDB database;
  private final org.rocksdb.Snapshot snapshot;
  private final ReadOptions lookupOptions = new ReadOptions();
  private final ReadOptions scanOptions = new ReadOptions();

  /** At most one per reader thread. Creating an iterator costs more than a look-up. */
  private final Deque<RocksIterator> idleIterators = new ConcurrentLinkedDeque<>();

  FileView(RocksDB database) {
    this.database = database;
    snapshot = database.getSnapshot();
    lookupOptions.setSnapshot(snapshot).setPrefixSameAsStart(true);
    scanOptions.setSnapshot(snapshot).setTotalOrderSeek(true).setFillCache(false);
  }

  RocksIterator acquireIterator(KeyInterval interval) {
    if (!interval.singlePartitionKey()) {
      return database.newIterator(scanOptions);
    }
    RocksIterator iterator = idleIterators.pollFirst();
    return iterator != null ? iterator : database.newIterator(lookupOptions);
  }

  void releaseIterator(KeyInterval interval, RocksIterator iterator) {
    if (interval.singlePartitionKey()) {
      idleIterators.addFirst(iterator);
    } else {
      iterator.close();
    }
  }

  /**
   * Closes the pooled iterators, which keep the files that compaction has replaced on disk and in
   * use.
   */
  void closeIdleIterators() {
    for (int count = idleIterators.size(); count > 0; count--) {
      RocksIterator iterator = idleIterators.pollLast();
      if (iterator != null) {
        iterator.close();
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
