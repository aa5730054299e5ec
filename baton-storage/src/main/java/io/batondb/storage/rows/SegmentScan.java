package io.batondb.storage.rows;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Reads one segment on the flush thread, in chunks of bounded size and duration.
 *
 * <p>RocksDB passes any number of deleted keys within one call. A long run of them ends the chunk,
 * and the reclaim thread then finds the next row.
 */
final class SegmentScan {
  static final long MAX_CHUNK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RowFiles files;
  private final Consumer<Workers.Task> reclaimThread;
  private final long segmentId;

  /** The ordered key at which the next chunk starts, or null after the last chunk. */
  private byte @Nullable [] nextKey = KeyInterval.ALL.lower();

  /** While this is set, {@code nextKey} belongs to the reclaim thread. */
  private volatile boolean seeking;

  interface RowVisitor {
    void visitRow(StoredRow row) throws IOException;
  }

  SegmentScan(RowFiles files, Consumer<Workers.Task> reclaimThread, long segmentId) {
    this.files = files;
    this.reclaimThread = reclaimThread;
    this.segmentId = segmentId;
  }

  long getSegmentId() {
    return segmentId;
  }

  /** Returns whether the scan waits for the reclaim thread, so that a chunk would be empty. */
  boolean isSeeking() {
    return seeking;
  }

  boolean isComplete() {
    return !seeking && nextKey == null;
  }

  /**
   * Passes the next rows in {@code family} to {@code visitor}, until they reach {@code maxBytes}.
   */
  void readChunk(Family family, long maxBytes, RowVisitor visitor)
      throws IOException, RocksDBException {
    if (seeking || nextKey == null) {
      return;
    }
    byte[] resumeKey = nextKey;
    long startNanos = System.nanoTime();
    long byteCount = 0;
    try (var cursor = ScanCursor.openBounded(files, family, segmentId, resumeKey)) {
      do {
        if (!cursor.advance()) {
          nextKey = null;
          if (cursor.hasReachedSkipLimit()) {
            seekInBackground(family, resumeKey);
          }
          return;
        }
        StoredRow row = cursor.getRow();
        visitor.visitRow(row);
        byteCount += row.getByteCount();
        byte[] key = row.copyOrderedKey();
        resumeKey = Arrays.copyOf(key, key.length + 1);
      } while (byteCount < maxBytes && System.nanoTime() - startNanos < MAX_CHUNK_NANOS);
    }
    nextKey = resumeKey;
  }

  private void seekInBackground(Family family, byte[] startKey) {
    seeking = true;
    reclaimThread.accept(() -> {
      try (var cursor = ScanCursor.openUnbounded(files, family, segmentId, startKey)) {
        nextKey = cursor.advance() ? cursor.getRow().copyOrderedKey() : null;
      } catch (RocksDBException failure) {
        family.markDamaged(failure);
        files.getDamagedSegments().addSegment(segmentId, failure);
        nextKey = startKey;
      }
      seeking = false;
    });
  }
}
