package io.batondb.producer;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One retry timer whose jittered delay doubles with each use. */
final class Backoff {
  private static final Duration MIN_REQUEST_DELAY = Duration.ofMillis(5);
  private static final Duration MAX_REQUEST_DELAY = Duration.ofMillis(250);
  private static final int MAX_DOUBLING_COUNT = 16;

  private final Scheduler scheduler;
  private final Duration minDelay;
  private final Duration maxDelay;
  private int failureCount;
  private Scheduler.@Nullable Cancellable timer;

  Backoff(Scheduler scheduler, Duration minDelay, Duration maxDelay) {
    this.scheduler = scheduler;
    this.minDelay = minDelay;
    this.maxDelay = maxDelay;
  }

  static Backoff forRequests(Scheduler scheduler) {
    return new Backoff(scheduler, MIN_REQUEST_DELAY, MAX_REQUEST_DELAY);
  }

  boolean isWaiting() {
    return timer != null;
  }

  /** Counts a failure, and returns true, if it is the first since {@link #reset}. */
  boolean tryImmediateRetry() {
    if (failureCount > 0) {
      return false;
    }
    failureCount++;
    return true;
  }

  /** Counts a failure and runs {@code retry} later, unless a retry is scheduled already. */
  void scheduleRetry(Runnable retry) {
    scheduleRetry(0, retry);
  }

  /** Like {@link #scheduleRetry(Runnable)}, with a delay of at least {@code minDelayNanos}. */
  void scheduleRetry(long minDelayNanos, Runnable retry) {
    if (timer != null) {
      return;
    }
    long limitNanos = Math.min(maxDelay.toNanos(), minDelay.toNanos() << failureCount);
    failureCount = Math.min(failureCount + 1, MAX_DOUBLING_COUNT);
    timer =
        scheduler.schedule(
            Duration.ofNanos(
                Math.max(
                    minDelayNanos, scheduler.getRandom().nextLong(limitNanos / 2, limitNanos))),
            () -> {
              timer = null;
              retry.run();
            });
  }

  /** Cancels the scheduled retry, and keeps the failure count. */
  void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  boolean hasReachedMaxDelay() {
    return minDelay.toNanos() << failureCount >= maxDelay.toNanos();
  }

  /** Makes the next delay the maximum. */
  void skipToMaxDelay() {
    failureCount = MAX_DOUBLING_COUNT;
  }

  /** Makes the next delay the minimum again. */
  void reset() {
    failureCount = 0;
  }
}
