package io.batondb.bench.load;

import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.WriteStage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client writes that took at least {@link #THRESHOLD}, in a form that JSON can carry and that
 * can be merged. Each list has the longest first.
 *
 * @param samples the slowest write of each {@link Measurement#SLOT_NANOS}
 * @param causes all slow writes, by their longest stage
 * @param processes all slow writes, by their generator process
 */
public record SlowWrites(List<Sample> samples, List<Cause> causes, List<Generator> processes) {
  public static final Duration THRESHOLD = Duration.ofMillis(100);
  public static final SlowWrites EMPTY = new SlowWrites(List.of(), List.of(), List.of());
  static final int MAX_SAMPLE_COUNT = 4096;

  /**
   * One write.
   *
   * @param dueAt in ISO 8601, for a comparison with the servers' logs and metrics
   * @param offsetMillis from the start of the measurement to {@code dueAt}
   */
  public record Sample(
      String dueAt, long offsetMillis, String process, double latencyMillis, SlowWrite write) {
    long computeSlot() {
      return offsetMillis * 1_000_000 / Measurement.SLOT_NANOS;
    }
  }

  /** The writes whose longest stage was {@code stage} on {@code server}. */
  public record Cause(
      WriteStage stage, @Nullable String server, long writeCount, double maxLatencyMillis) {
    Object createKey() {
      return Arrays.<@Nullable Object>asList(stage, server);
    }

    Cause merge(Cause other) {
      return new Cause(
          stage,
          server,
          writeCount + other.writeCount,
          Math.max(maxLatencyMillis, other.maxLatencyMillis));
    }
  }

  /**
   * The slow writes of one process.
   *
   * @param maxOwnDelayMillis the longest {@link WriteStage#CLIENT_BUSY} of a write
   * @param maxOtherDelayMillis the longest sum of a write's other stages
   */
  public record Generator(
      String process,
      double maxLatencyMillis,
      double maxOwnDelayMillis,
      double maxOtherDelayMillis) {
    /** Returns whether the process by itself has made a write slow. */
    public boolean wasStarved() {
      return maxOwnDelayMillis >= THRESHOLD.toMillis();
    }

    Generator merge(Generator other) {
      return new Generator(
          process,
          Math.max(maxLatencyMillis, other.maxLatencyMillis),
          Math.max(maxOwnDelayMillis, other.maxOwnDelayMillis),
          Math.max(maxOtherDelayMillis, other.maxOtherDelayMillis));
    }
  }

  public SlowWrites merge(SlowWrites other) {
    return new SlowWrites(
        selectSlowest(
            Stream.concat(samples.stream(), other.samples.stream()),
            Sample::computeSlot,
            MAX_SAMPLE_COUNT),
        mergeByKey(
                Stream.concat(causes.stream(), other.causes.stream()),
                Cause::createKey,
                Cause::merge,
                Cause::maxLatencyMillis)
            .toList(),
        mergeByKey(
                Stream.concat(processes.stream(), other.processes.stream()),
                Generator::process,
                Generator::merge,
                Generator::maxLatencyMillis)
            .toList());
  }

  /**
   * Returns the slowest writes, at most one per second, so that one short stall cannot fill the
   * list.
   */
  public List<Sample> listSlowest(int maxCount) {
    return selectSlowest(samples.stream(), sample -> sample.offsetMillis() / 1000, maxCount);
  }

  /** Returns the slowest of the writes that {@link Measurement#findMaxMicros} covers. */
  public List<Sample> listSlowestBetween(long fromNanos, long toNanos, int maxCount) {
    return samples.stream()
        .filter(sample ->
            sample.computeSlot() >= fromNanos / Measurement.SLOT_NANOS
                && sample.computeSlot() <= toNanos / Measurement.SLOT_NANOS)
        .limit(maxCount)
        .toList();
  }

  private static List<Sample> selectSlowest(
      Stream<Sample> candidates, Function<Sample, Object> getPeriod, int maxCount) {
    BinaryOperator<Sample> selectSlower =
        BinaryOperator.maxBy(Comparator.comparingDouble(Sample::latencyMillis));
    return mergeByKey(candidates, getPeriod, selectSlower, Sample::latencyMillis)
        .limit(maxCount)
        .toList();
  }

  private static <T> Stream<T> mergeByKey(
      Stream<T> values,
      Function<T, Object> getKey,
      BinaryOperator<T> mergeValues,
      ToDoubleFunction<T> getMillis) {
    return values.collect(Collectors.toMap(getKey, value -> value, mergeValues)).values().stream()
        .sorted(Comparator.comparingDouble(getMillis).reversed());
  }
}
