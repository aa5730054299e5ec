package io.batondb.storage.rows;

import java.io.IOException;

/** Records the damage that background work has found. Thread-safe. */
record RunDamage(StoreDirectory directory, DamagedSegments segments) {
  /**
   * Returns once the damage is durable.
   *
   * @throws CorruptRowStoreException if {@code segment} has the states
   */
  void reportDamage(SegmentRuns segment, DamagedRunException failure) throws IOException {
    if (segment.id == StateSegment.ID) {
      throw directory.recordCorruption(failure);
    }
    if (!segment.deleted) {
      segments.addSegment(segment.id, failure);
    }
  }
}
