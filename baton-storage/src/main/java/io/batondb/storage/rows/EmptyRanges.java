package io.batondb.storage.rows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The intervals of one partition key that are known to have no visible row. Only a put can make a
 * row visible. Only the owner thread uses it.
 */
final class EmptyRanges {
  private static final int MAX_RANGE_COUNT = 8;
  private static final int MAX_WEIGHT = 256;

  /** {@code weight} is about the number of pages that it took to find the range. */
  private record Range(KeyInterval interval, int weight) {}

  /** The ranges at one moment. */
  record Version(List<KeyInterval> intervals, long additionCount, long splitCount) {}

  private final List<Range> ranges = new ArrayList<>();
  private long additionCount;

  /** Also counts the discarded ranges, because a later put inside one is not noticed. */
  private long splitCount;

  /** Encloses the puts since {@link #startSearch}. */
  private @Nullable KeyInterval recentPuts;

  Version getVersion() {
    return new Version(ranges.stream().map(Range::interval).toList(), additionCount, splitCount);
  }

  /** Returns true only if no put since {@code version} has been inside one of its ranges. */
  boolean isValid(Version version) {
    return version.splitCount() == splitCount
        || (version.additionCount() == additionCount
            && getVersion().intervals().containsAll(version.intervals()));
  }

  /**
   * Must precede each read whose result goes to {@link #addRange}. One is in progress at a time.
   */
  void startSearch() {
    recentPuts = null;
  }

  /** Adds an interval in which the read has found no row, except where it may have missed a put. */
  void addRange(KeyInterval interval) {
    additionCount++;
    for (KeyInterval part :
        interval.subtractAll(recentPuts == null ? List.of() : List.of(recentPuts))) {
      var merged = new Range(part, 1);
      for (Range range : List.copyOf(ranges)) {
        if (range.interval().touches(part)) {
          ranges.remove(range);
          merged =
              new Range(
                  merged.interval().extendTo(range.interval()),
                  Math.min(MAX_WEIGHT, merged.weight() + range.weight()));
        }
      }
      insertRange(merged);
    }
  }

  /**
   * Removes {@code key} from its range. The part that a read reaches later loses half its weight,
   * so that the range beyond the last row of a queue, which every put splits, is soon discarded.
   */
  void recordPut(KeyInterval key) {
    recentPuts = recentPuts == null ? key : recentPuts.extendTo(key);
    for (int index = 0; index < ranges.size(); index++) {
      KeyInterval interval = ranges.get(index).interval();
      if (interval.overlaps(key)) {
        splitCount++;
        int weight = ranges.remove(index).weight();
        for (KeyInterval part : interval.subtractAll(List.of(key))) {
          insertRange(
              new Range(part, key.precedes(part) != interval.reverse() ? weight / 2 : weight));
        }
        return;
      }
    }
  }

  private void insertRange(Range range) {
    if (range.weight() > 0) {
      ranges.add(range);
    }
    if (ranges.size() > MAX_RANGE_COUNT) {
      splitCount++;
      ranges.remove(ranges.stream().min(Comparator.comparingInt(Range::weight)).orElseThrow());
    }
  }
}
