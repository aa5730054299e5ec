package io.batondb.bench.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The phases of a run on this process's {@link System#nanoTime}: warm-up from {@code startNanos},
 * then the measurement.
 */
public record Timeline(long startNanos, long measureNanos, long endNanos) {
  /** Keeps the due time of a very low rate from overflowing. */
  private static final double MAX_OFFSET_NANOS = 1e18;

  /** Returns the timeline of a run that starts at the wall clock time {@code startMillis}. */
  public static Timeline create(long startMillis, WorkerPlan plan) {
    return create(startMillis, plan.warmup(), plan.duration());
  }

  public static Timeline create(long startMillis, Duration warmup, Duration duration) {
    long startNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startMillis - System.currentTimeMillis());
    long measureNanos = startNanos + warmup.toNanos();
    return new Timeline(startNanos, measureNanos, measureNanos + duration.toNanos());
  }

  public static void sleepUntil(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
  }

  public long getDurationNanos() {
    return endNanos - measureNanos;
  }

  boolean isMeasured(long nanos) {
    return nanos - measureNanos >= 0 && nanos - endNanos < 0;
  }

  /** Returns whether {@code nanos} is at or after the end. */
  public boolean isAfterEnd(long nanos) {
    return nanos - endNanos >= 0;
  }

  /**
   * Returns when an open loop of {@code rate} per second is due to have sent {@code count}. The
   * rate rises evenly from 0 during the first half of the warm-up, so that servers that have just
   * started do not build a backlog that reaches into the measurement.
   */
  long getDueNanos(double count, double rate) {
    double rampNanos = (measureNanos - startNanos) / 2.0;
    double offsetNanos = Math.min(count * 1e9 / rate, MAX_OFFSET_NANOS);
    return startNanos
        + (long)
            (offsetNanos < rampNanos / 2
                ? Math.sqrt(2 * rampNanos * offsetNanos)
                : offsetNanos + rampNanos / 2);
  }
}
