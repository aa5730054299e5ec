package io.batondb.bench.load;

import java.util.concurrent.TimeUnit;

/**
 * The phases of a run on this process's {@link System#nanoTime}: warm-up from {@code startNanos},
 * then the measurement.
 */
public record Timeline(long startNanos, long measureNanos, long endNanos) {
  /** Returns the timeline of a run that starts at the wall clock time {@code startMillis}. */
  public static Timeline create(long startMillis, WorkerPlan plan) {
    long startNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startMillis - System.currentTimeMillis());
    long measureNanos = startNanos + plan.warmup().toNanos();
    return new Timeline(startNanos, measureNanos, measureNanos + plan.duration().toNanos());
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
}
