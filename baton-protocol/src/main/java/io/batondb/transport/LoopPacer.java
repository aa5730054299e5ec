package io.batondb.transport;

import java.time.Duration;

/**
 * Lets a loop that receives many messages poll on a fixed cycle instead of reacting to each.
 *
 * <p>Waking a waiting thread costs its sender as much as a whole request. A loop that polls on a
 * fixed cycle is never woken, and its iterations form batches for everything downstream. The price
 * is up to one cycle of latency, so {@link PacingTrials} decides. See journal/pacing.md.
 */
final class LoopPacer implements Loop.Pacer {

  private static final long CYCLE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MIN_MESSAGES_PER_SECOND = 3000;

  private final PacingTrials trials = new PacingTrials(MIN_MESSAGES_PER_SECOND);
  private long windowStartNanos;
  private long iterationStartNanos;
  private long messageCount;

  LoopPacer(long nowNanos) {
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
    // The previous iteration may have started before its sleep ended.
    long sleepNanos =
        trials.isPacing()
            ? Math.max(0, Math.min(0, iterationStartNanos - nowNanos) + CYCLE_NANOS)
            : 0;
    iterationStartNanos = nowNanos + sleepNanos;
    return sleepNanos;
  }
}
