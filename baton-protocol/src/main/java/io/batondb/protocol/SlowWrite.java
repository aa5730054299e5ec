package io.batondb.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one write went.
 *
 * @param error null if the write was saved
 * @param stages not empty, the longest first; their sum is the time from the call to the result
 */
public record SlowWrite(int partition, @Nullable ErrorCode error, List<StageTime> stages) {
  private static final Comparator<StageTime> LONGEST_FIRST =
      Comparator.comparingLong(StageTime::micros).reversed();

  public SlowWrite {
    stages = stages.stream().sorted(LONGEST_FIRST).toList();
  }

  public long sumMicros() {
    return stages.stream().mapToLong(StageTime::micros).sum();
  }

  /** Lists the stages that took at least 2% of the time. */
  public String describeStages() {
    long minMicros = sumMicros() / 50;
    return stages.stream()
        .filter(time -> time.micros() >= minMicros)
        .map(StageTime::toString)
        .collect(Collectors.joining(", "));
  }

  @Override
  public String toString() {
    return "a write to partition=%d %s %d ms: %s"
        .formatted(
            partition,
            error == null ? "took" : "failed with " + error + " after",
            Math.round(sumMicros() / 1e3),
            describeStages());
  }
}
