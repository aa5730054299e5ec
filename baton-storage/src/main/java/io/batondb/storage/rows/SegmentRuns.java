package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The current runs of one segment. It is guarded by the {@link RunCatalog}. */
final class SegmentRuns {
  /** A new retention or a tombstone counts as a change of the inverse of this share. */
  private static final int RECLAIMABLE_CHANGE_DIVISOR = 32;

  private static final long REMOVAL_GROUP = Long.MIN_VALUE;
  private static final long PACKED_GROUP = Long.MIN_VALUE + 1;

  final long id;

  /** The table id of its rows in packed runs. It is set before the first of those is added. */
  int packedTableId;

  /** Whether its last flush went to a packed run. */
  boolean small;

  /** Whether a compaction is reading its packed runs, in place of {@link Run#compacting}. */
  private boolean unpacking;

  /** The wall-clock time at which that last began or ended, or 0. */
  long unpackedAtMillis;

  /** The checkpointed runs, which the manifest lists and compactions merge. Immutable. */
  List<Run> runs = List.of();

  /**
   * The runs of later flushes, which only reads see. Their rows may not be in the synced log yet,
   * so a crash must discard them.
   */
  final List<Run> uncheckpointedRuns = new ArrayList<>();

  Retention retention;

  /** The number of the last flush that has started. */
  long lastSequence;

  /**
   * The number of the last flush with a delete or a removal, or 0. No tombstone need be left of it,
   * because a later put may have replaced that.
   */
  long deleteSequence;

  /** How much has changed since the {@link GarbageEstimator} has last sampled it. */
  long changedBytes;

  /** The share of each window that a compaction would drop, by the end of the window. */
  Map<Long, Double> garbageShares = Map.of();

  /** Whether its runs or its retention have changed since the planner looked for runs to drop. */
  boolean mayHaveObsoleteRuns = true;

  /** Compactions read this without the lock. */
  volatile boolean deleted;

  SegmentRuns(long id) {
    this.id = id;
    retention = id == StateSegment.ID ? StateSegment.RETENTION : Retention.NONE;
  }

  /** Like {@link #sumSizeBytes}, before compression. */
  static long sumRawBytes(Collection<Run> runs) {
    long byteCount = 0;
    for (Run run : runs) {
      byteCount += run.getRawBytes() / run.getTableCount();
    }
    return byteCount;
  }

  /** Counts an average table's part of each packed run. */
  static long sumSizeBytes(Collection<Run> runs) {
    long byteCount = 0;
    for (Run run : runs) {
      byteCount += run.getSizeBytes() / run.getTableCount();
    }
    return byteCount;
  }

  static boolean hasRangeDeletes(List<Run> runs) {
    for (Run run : runs) {
      if (run.getLabel().hasRangeDeletes()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the sets of runs that may be merged: those of each window, the removals, and the packed
   * ones.
   */
  static Collection<List<Run>> groupRuns(List<Run> runs) {
    // There are few groups, and adjacent runs are mostly of the latest.
    List<List<Run>> groups = new ArrayList<>(2);
    for (Run run : runs) {
      int index = groups.size() - 1;
      while (index >= 0 && getGroupKey(groups.get(index).getFirst()) != getGroupKey(run)) {
        index--;
      }
      if (index < 0) {
        index = groups.size();
        groups.add(new ArrayList<>());
      }
      groups.get(index).add(run);
    }
    return groups;
  }

  static long getGroupKey(Run run) {
    if (run.isPacked()) {
      return PACKED_GROUP;
    }
    return run.getLabel().removals() ? REMOVAL_GROUP : run.getLabel().windowEndMicros();
  }

  boolean isCompacting(Run run) {
    return run.isPacked() ? unpacking : run.compacting;
  }

  void setCompacting(List<Run> inputs, boolean compacting) {
    for (Run run : inputs) {
      if (run.isPacked()) {
        unpacking = compacting;
        unpackedAtMillis = System.currentTimeMillis();
        run.getPacking().unpackingPlanned = true;
      } else {
        run.compacting = compacting;
      }
    }
  }

  List<Run> listAllRuns() {
    return uncheckpointedRuns.isEmpty()
        ? runs
        : Stream.concat(runs.stream(), uncheckpointedRuns.stream()).toList();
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
