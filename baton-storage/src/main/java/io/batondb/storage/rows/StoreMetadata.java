package io.batondb.storage.rows;

import java.util.List;
import java.util.Map;

/**
 * What a checkpoint makes durable beside the rows.
 *
 * @param openCount how often the store has been opened; the upper half of new segment ids
 * @param states all states when loaded; the changed states when written, with an empty array for a
 *     deletion
 */
record StoreMetadata(int openCount, List<SegmentEntry> segments, Map<Integer, byte[]> states) {
  record SegmentEntry(int keyspace, int tableId, long segmentId) {}

  long getFirstSegmentId() {
    return (long) openCount << Integer.SIZE;
  }
}
