package io.batondb.transport;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Lets a loop that receives many messages poll on a fixed cycle instead of reacting to each.
 *
 * <p>Waking a waiting thread costs its sender as much as a whole request. A loop that polls on a
 * fixed cycle is never woken, and its iterations form batches for everything downstream. The price
 * is up to one cycle of latency, so {@link PacingTrials} decides. See journal/pacing.md.
 */
final class LoopPacer implements Loop.Pacer {

  private static final long MIN_CYCLE_NANOS = Duration.ofMillis(1).toNanos();

  private static final long MIN_MESSAGES_PER_SECOND = 3000;

  private final PacingTrials trials = new PacingTrials(MIN_MESSAGES_PER_SECOND);
  private final LongSupplier getOwnerIntervalNanos;
  private long windowStartNanos;
  private long iterationStartNanos;
  private long messageCount;

  /**
   * An I/O loop also follows the batch interval of its owner, for which its messages wait anyway.
   */
  LoopPacer(LongSupplier getOwnerIntervalNanos, long nowNanos) {
    this.getOwnerIntervalNanos = getOwnerIntervalNanos;
    windowStartNanos = nowNanos;
  }

  @Override
  public void countMessage() {
    messageCount++;
  }

  @Override
  public long startIteration(long nowNanos, long busyNanos, long maxIdleNanos) {
    if (nowNanos - windowStartNanos >= PacingTrials.WINDOW_NANOS) {
      trials.recordWindow(messageCount * 1e9 / (nowNanos - windowStartNanos));
      messageCount = 0;
      windowStartNanos = nowNanos;
    }
    long cycleNanos = getOwnerIntervalNanos.getAsLong() / OwnerPacer.CYCLES_PER_INTERVAL;
    if (cycleNanos < MIN_CYCLE_NANOS) {
      cycleNanos = trials.isPacing() ? MIN_CYCLE_NANOS : 0;
    }
    // The previous iteration may have started before its sleep ended.
    long sleepNanos = Math.max(0, Math.min(0, iterationStartNanos - nowNanos) + cycleNanos);
    iterationStartNanos = nowNanos + sleepNanos;
    return sleepNanos;
  }
}
