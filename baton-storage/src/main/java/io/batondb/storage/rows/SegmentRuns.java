package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The current runs of one segment. It is guarded by the {@link RunCatalog}. */
final class SegmentRuns {
  /** A new retention or a tombstone counts as a change of the inverse of this share. */
  private static final int RECLAIMABLE_CHANGE_DIVISOR = 32;

  final long id;

  /** Immutable, and in no order. */
  List<Run> runs = List.of();

  Retention retention;

  /** The number of the last flush that has started. */
  long lastSequence;

  /** How much has changed since the {@link GarbageEstimator} has last sampled it. */
  long changedBytes;

  /** The share of each window that a compaction would drop, by the end of the window. */
  Map<Long, Double> garbageShares = Map.of();

  /** Compactions read this without the lock. */
  volatile boolean deleted;

  SegmentRuns(long id) {
    this.id = id;
    retention = id == StateSegment.ID ? StateSegment.RETENTION : Retention.NONE;
  }

  static long sumRawBytes(Collection<Run> runs) {
    long byteCount = 0;
    for (Run run : runs) {
      byteCount += run.getRawBytes();
    }
    return byteCount;
  }

  static long sumSizeBytes(Collection<Run> runs) {
    long byteCount = 0;
    for (Run run : runs) {
      byteCount += run.getSizeBytes();
    }
    return byteCount;
  }

  /** Returns the sets of runs that may be merged: those of each window, and the removals. */
  static Collection<List<Run>> groupRuns(List<Run> runs) {
    Map<Long, List<Run>> groups = new HashMap<>();
    for (Run run : runs) {
      groups.computeIfAbsent(getGroupKey(run), _ -> new ArrayList<>()).add(run);
    }
    return groups.values();
  }

  static long getGroupKey(Run run) {
    return run.getLabel().removals() ? Long.MIN_VALUE : run.getLabel().windowEndMicros();
  }

  /** Returns the estimate for the window of {@code run}. */
  double getGarbageShare(Run run) {
    return garbageShares.isEmpty() ? 0 : garbageShares.getOrDefault(getGroupKey(run), 0.0);
  }

  /** Records a change that may have turned rows of any size into garbage. */
  void recordReclaimableChange() {
    changedBytes += Math.ceilDiv(sumRawBytes(runs), RECLAIMABLE_CHANGE_DIVISOR);
  }
}
