package io.batondb.core.message;

import io.batondb.core.port.ServerLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What a witness remembers: in one {@link DiskRun}, a disk has reached {@code durableSequence}.
 *
 * @param runId 0 in the record of a release that had no runs
 * @param durableSequence see {@link ServerLog#getDurableSequence}
 */
public record DiskObservation(long diskId, long runId, long startCount, long durableSequence) {
  public static final int MAX_COUNT = 16;
  private static final int RECENT_COUNT = MAX_COUNT / 2;

  boolean isSameRun(DiskObservation other) {
    return diskId == other.diskId && runId == other.runId;
  }

  /**
   * Returns the highest of {@code observations} for each run, oldest run first, and at most {@link
   * #MAX_COUNT}. Beyond the most recent runs, those with the highest sequences stay, so that any
   * number of starts on empty disks cannot evict the disk that has the data.
   */
  public static List<DiskObservation> merge(List<DiskObservation> observations) {
    var bySequence = Comparator.comparingLong(DiskObservation::durableSequence);
    var merged = new ArrayList<DiskObservation>();
    for (DiskObservation next : observations.stream().sorted(bySequence.reversed()).toList()) {
      if (merged.stream().noneMatch(next::isSameRun)) {
        merged.add(next);
      }
    }
    merged.sort(Comparator.comparingLong(DiskObservation::startCount));
    while (merged.size() > MAX_COUNT) {
      merged.remove(Collections.min(merged.subList(0, merged.size() - RECENT_COUNT), bySequence));
    }
    return List.copyOf(merged);
  }
}
