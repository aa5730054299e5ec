package io.batondb.storage.rows;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** A cursor for background work over the latest rows of one segment in one family. */
final class ScanCursor implements AutoCloseable {
  /** The deleted or overwritten entries that one step may pass, which takes a few milliseconds. */
  static final int MAX_SKIPPED_ENTRIES = 20_000;

  private final long segmentId;
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private FileCursor cursor;
  private boolean reachedSkipLimit;

  private ScanCursor(
      RowFiles files, Family family, long segmentId, byte[] startKey, int maxSkippedEntries) {
    this.segmentId = segmentId;
    upperBound = new Slice(RowFormat.createSegmentStart(segmentId + 1));
    options = createOptions(maxSkippedEntries).setIterateUpperBound(upperBound);
    iterator = files.getDatabase().newIterator(family.getHandle(), options);
    cursor = new FileCursor(iterator, segmentId, KeyInterval.startAt(startKey));
  }

  /** Returns a cursor that ends early at a run of over {@link #MAX_SKIPPED_ENTRIES} entries. */
  static ScanCursor openBounded(RowFiles files, Family family, long segmentId, byte[] startKey) {
    return new ScanCursor(files, family, segmentId, startKey, MAX_SKIPPED_ENTRIES);
  }

  /** Returns a cursor that the flush thread must not use. */
  static ScanCursor openUnbounded(RowFiles files, Family family, long segmentId, byte[] startKey) {
    return new ScanCursor(files, family, segmentId, startKey, 0);
  }

  /** Returns options that bypass the block cache. A {@code maxSkippedEntries} of 0 is no limit. */
  static ReadOptions createOptions(int maxSkippedEntries) {
    return new ReadOptions()
        .setTotalOrderSeek(true)
        .setFillCache(false)
        .setMaxSkippableInternalKeys(maxSkippedEntries);
  }

  static boolean isSkipLimit(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete;
  }

  /** Makes the next {@link #advance} find the first row from {@code orderedKey} on. */
  void seekTo(byte[] orderedKey) {
    cursor = new FileCursor(iterator, segmentId, KeyInterval.startAt(orderedKey));
  }

  /** Moves to the next row. Returns false at the end of the segment, and at the skip limit. */
  boolean advance() throws RocksDBException {
    try {
      return cursor.advance();
    } catch (RocksDBException failure) {
      if (!isSkipLimit(failure)) {
        throw failure;
      }
      reachedSkipLimit = true;
      return false;
    }
  }

  StoredRow getRow() {
    return cursor.getRow();
  }

  boolean hasReachedSkipLimit() {
    return reachedSkipLimit;
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    upperBound.close();
  }
}
