package io.batondb.core.partition.snapshot;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes per second of one server's copies, so that they take what the applications
 * leave. The limit grows while the latencies stay near those without copies, and falls by a factor
 * otherwise. See journal/replicas-as-files.md.
 */
final class CopyThrottle {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A copy converges only if it is faster than the writes, so it is never slowed below this. */
  static final long MIN_BYTES_PER_SECOND = 32 << 20;

  /** A page is due every millisecond, and a busy owner thread runs its timers later than that. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long STEP_BYTES_PER_SECOND = 16 << 20;
  private static final double DECREASE_FACTOR = 0.7;

  /** Each has the whole limit, so that a slow link delays no repair inside the cluster. */
  enum Direction {
    TO_OWN_CLUSTER,
    TO_OTHER_CLUSTER,
    RECEIVED
  }

  /** When the pages that have been reserved so far fit the rate. */
  private final long[] availableAtNanos = new long[Direction.values().length];

  private final long[] intervalBytes = new long[availableAtNanos.length];
  private final Baseline writeBaseline = new Baseline();
  private final Baseline syncBaseline = new Baseline();
  private final Baseline lookupBaseline = new Baseline();
  private long limitBytesPerSecond = 4 * MIN_BYTES_PER_SECOND;

  /** What one latency is without copies, or with those at the lowest rate. */
  private static final class Baseline {
    private static final double WEIGHT = 0.1;
    private static final double TOLERATED_SHARE = 0.15;
    private static final double MIN_TOLERATED_NANOS = 500_000;
    private static final int MIN_SAMPLE_COUNT = 8;

    private double meanNanos;
    private double deviationNanos;
    private int sampleCount;

    void addSample(double nanos) {
      if (Double.isNaN(nanos)) {
        return;
      }
      meanNanos = sampleCount == 0 ? nanos : meanNanos;
      sampleCount = Math.min(sampleCount + 1, MIN_SAMPLE_COUNT);
      // One stall must not hide the effect of the copies that follow it.
      double difference = Math.min(nanos - meanNanos, meanNanos + MIN_TOLERATED_NANOS);
      deviationNanos += WEIGHT * (Math.abs(difference) - deviationNanos);
      meanNanos += WEIGHT * difference;
    }

    /**
     * A server that has been filled since its start has no baseline, and leaves the pacing to its
     * senders. An increase matters in proportion to {@code writeNanos}, the latency of a write,
     * which a strong look-up also has before its read.
     */
    boolean isExceededBy(double nanos, double writeNanos) {
      double toleratedNanos =
          Math.max(
              Math.max(TOLERATED_SHARE * Math.max(meanNanos, writeNanos), 2 * deviationNanos),
              MIN_TOLERATED_NANOS);
      return sampleCount == MIN_SAMPLE_COUNT && nanos > meanNanos + toleratedNanos;
    }
  }

  CopyThrottle() {
    Arrays.fill(availableAtNanos, Long.MIN_VALUE);
  }

  long getLimitBytesPerSecond() {
    return limitBytesPerSecond;
  }

  /**
   * Reserves {@code byteCount} of the rate, and returns how long the page must wait. An idle period
   * earns at most {@link #MAX_CREDIT_NANOS}.
   */
  Duration reservePage(Direction direction, int byteCount, long maxBytesPerSecond, long nowNanos) {
    int index = direction.ordinal();
    long startNanos = Math.max(nowNanos - MAX_CREDIT_NANOS, availableAtNanos[index]);
    availableAtNanos[index] =
        startNanos
            + TimeUnit.SECONDS.toNanos(byteCount)
                / Math.min(limitBytesPerSecond, maxBytesPerSecond);
    intervalBytes[index] += byteCount;
    return Duration.ofNanos(Math.max(0, startNanos - nowNanos));
  }

  /**
   * Ends an interval of {@code elapsedNanos}. Each latency is NaN if it has had no samples.
   *
   * @param writeNanos that of the writes which this server has acknowledged
   * @param syncNanos that of its log, on which the writes of other leaders wait
   * @param lookupNanos that of its row store's reads of one partition key
   */
  void adjustLimit(long elapsedNanos, double writeNanos, double syncNanos, double lookupNanos) {
    double bytesPerSecond = Arrays.stream(intervalBytes).max().orElse(0) * 1e9 / elapsedNanos;
    Arrays.fill(intervalBytes, 0);
    boolean exceeded =
        writeBaseline.isExceededBy(writeNanos, 0)
            || syncBaseline.isExceededBy(syncNanos, writeBaseline.meanNanos)
            || lookupBaseline.isExceededBy(lookupNanos, writeBaseline.meanNanos);
    if (bytesPerSecond == 0 || limitBytesPerSecond == MIN_BYTES_PER_SECOND) {
      writeBaseline.addSample(writeNanos);
      syncBaseline.addSample(syncNanos);
      lookupBaseline.addSample(lookupNanos);
    }
    if (exceeded && bytesPerSecond > 0) {
      limitBytesPerSecond =
          Math.max(
              MIN_BYTES_PER_SECOND,
              (long)
                  (DECREASE_FACTOR * Math.min((double) limitBytesPerSecond, 2 * bytesPerSecond)));
    } else if (2 * bytesPerSecond > limitBytesPerSecond) {
      limitBytesPerSecond += STEP_BYTES_PER_SECOND;
    }
  }
}
