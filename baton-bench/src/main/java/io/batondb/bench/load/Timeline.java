package io.batondb.bench.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The phases of a run on this process's {@link System#nanoTime}: warm-up from {@code startNanos},
 * then the measurement.
 *
 * @param rampNanos the time from the start in which the rates rise from 0
 */
public record Timeline(long startNanos, long measureNanos, long endNanos, long rampNanos) {
  /** The longest ramp of a run whose rows expire. */
  public static final Duration STEADY_STATE_RAMP = Duration.ofSeconds(15);

  /** Keeps the due time of a very low rate from overflowing. */
  private static final double MAX_OFFSET_NANOS = 1e18;

  /** Returns the timeline of a run that starts at the wall clock time {@code startMillis}. */
  public static Timeline create(long startMillis, WorkerPlan plan) {
    Duration ramp = plan.warmup().dividedBy(2);
    // Rows expire as fast as they arrive only one time to live after the ramp.
    boolean shortened = plan.workload().ttl() != null && ramp.compareTo(STEADY_STATE_RAMP) > 0;
    return create(
        startMillis, plan.warmup(), plan.duration(), shortened ? STEADY_STATE_RAMP : ramp);
  }

  public static Timeline create(
      long startMillis, Duration warmup, Duration duration, Duration ramp) {
    long startNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startMillis - System.currentTimeMillis());
    long measureNanos = startNanos + warmup.toNanos();
    return new Timeline(
        startNanos, measureNanos, measureNanos + duration.toNanos(), ramp.toNanos());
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
   * rate rises evenly from 0 during the ramp, so that servers that have just started do not build a
   * backlog that reaches into the measurement.
   */
  long getDueNanos(double count, double rate) {

    double offsetNanos = Math.min(count * 1e9 / rate, MAX_OFFSET_NANOS);
    return startNanos
        + (long)
            (offsetNanos < rampNanos / 2.0
                ? Math.sqrt(2.0 * rampNanos * offsetNanos)
                : offsetNanos + rampNanos / 2.0);
  }
}
