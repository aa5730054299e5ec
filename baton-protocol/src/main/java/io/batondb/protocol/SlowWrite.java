package io.batondb.protocol;

import java.util.Arrays;
import java.util.Collections;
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
      (first, second) -> Long.compare(second.micros(), first.micros());

  public SlowWrite {
    // Under overload, every write has a report.
    StageTime[] sorted = stages.toArray(new StageTime[0]);
    Arrays.sort(sorted, LONGEST_FIRST);
    stages = Collections.unmodifiableList(Arrays.asList(sorted));
  }

  public long sumMicros() {
    long micros = 0;
    for (int index = 0; index < stages.size(); index++) {
      micros += stages.get(index).micros();
    }
    return micros;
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
