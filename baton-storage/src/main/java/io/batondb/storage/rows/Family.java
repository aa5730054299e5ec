package io.batondb.storage.rows;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.ColumnFamilyHandle;

/** One column family of rows. Its handle stays readable after a drop, until it is closed. */
final class Family {
  private final FamilyName name;
  private final ColumnFamilyHandle handle;

  /** The segments that may have rows here. */
  private final Set<Long> segmentIds = ConcurrentHashMap.newKeySet();

  /**
   * An estimate of the bytes that deletes hide, and that only a compaction frees. Only the flush
   * thread uses it.
   */
  long garbageBytes;

  /**
   * Since a window was last checked for its final compaction. Only the flush thread uses them, or
   * the shard's {@link FlushWriter} while that thread waits.
   */
  long ingestedBytes;

  long checkedAtNanos = System.nanoTime();

  /** Whether a full compaction is queued or running. */
  volatile boolean compacting;

  volatile boolean dropped;

  Family(FamilyName name, ColumnFamilyHandle handle) {
    this.name = name;
    this.handle = handle;
  }

  FamilyName getName() {
    return name;
  }

  ColumnFamilyHandle getHandle() {
    return handle;
  }

  Set<Long> getSegmentIds() {
    return segmentIds;
  }
}
