package io.batondb.core.partition.snapshot;

import io.batondb.core.partition.ShardContext;
import java.util.concurrent.TimeUnit;

/**
 * Delays the next snapshot after one that did not fit on the disk. The discarded rows free their
 * space again, so the free space does not show whether the next one will fit.
 */
final class SpaceBackoff {
  private static final long MIN_DELAY_MILLIS = 2000;
  private static final long MAX_DELAY_MILLIS = 150_000;

  private final ShardContext context;
  private long delayMillis = MIN_DELAY_MILLIS;
  private long retryAtNanos = Long.MIN_VALUE;

  SpaceBackoff(ShardContext context) {
    this.context = context;
  }

  /**
   * Starts a random delay, so that two snapshots that do not fit together are repeated apart. It
   * grows only if the attempt {@code hasStoredRows}, since any other one costs a single window.
   */
  void recordFailure(boolean hasStoredRows) {
    long millis = hasStoredRows ? delayMillis : MIN_DELAY_MILLIS;
    retryAtNanos =
        context.getNanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                context.scheduler().getRandom().nextLong(millis, 2 * millis));
    if (hasStoredRows) {
      delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
    }
  }

  void reset() {
    delayMillis = MIN_DELAY_MILLIS;
    retryAtNanos = Long.MIN_VALUE;
  }

  boolean isWaiting() {
    return context.getNanoTime() < retryAtNanos;
  }

  /** Returns whether a snapshot has failed recently, and none has been installed since. */
  boolean hasRecentFailure() {
    return isWaiting()
        || (retryAtNanos != Long.MIN_VALUE
            && context.getElapsedMillis(retryAtNanos) < MAX_DELAY_MILLIS);
  }
}
