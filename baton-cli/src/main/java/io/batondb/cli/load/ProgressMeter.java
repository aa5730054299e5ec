package io.batondb.cli.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes a load's progress, with a rate and an ETA from its latest samples. */
final class ProgressMeter {
  private static final int MAX_SAMPLE_COUNT = 10;

  private record Sample(long nanos, long rowCount, double fraction) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  ProgressMeter(long startNanos) {
    samples.add(new Sample(startNanos, 0, 0));
  }

  /**
   * Adds a sample and returns one line. {@code readFraction} is null if the input's size is
   * unknown.
   */
  String describeProgress(long nowNanos, long rowCount, @Nullable Double readFraction) {
    Sample oldest = samples.size() < MAX_SAMPLE_COUNT ? samples.getFirst() : samples.removeFirst();
    double fraction = Objects.requireNonNullElse(readFraction, 0.0);
    samples.add(new Sample(nowNanos, rowCount, fraction));
    double seconds = Math.max(1, nowNanos - oldest.nanos()) / 1e9;
    String line =
        String.format(
            Locale.ROOT,
            "%,d rows, %,.0f rows/s",
            rowCount,
            (rowCount - oldest.rowCount()) / seconds);
    if (readFraction == null) {
      return line;
    }
    String eta =
        fraction > oldest.fraction()
            ? formatSeconds((1 - fraction) * seconds / (fraction - oldest.fraction()))
            : "unknown";
    return "%s, %d%% read, ETA %s".formatted(line, (int) (fraction * 100), eta);
  }

  private static String formatSeconds(double seconds) {
    Duration duration = Duration.ofSeconds((long) Math.ceil(seconds));
    return String.format(
        Locale.ROOT,
        "%d:%02d:%02d",
        duration.toHours(),
        duration.toMinutesPart(),
        duration.toSecondsPart());
  }
}
