package io.batondb.protocol.net;

import java.time.Duration;

/**
 * Decides when a busy event loop sleeps between its iterations instead of waiting on its sockets.
 *
 * <p>Waking a waiting thread costs its sender as much as a whole request. A loop that polls on a
 * fixed cycle is never woken, and its iterations form batches for everything downstream. The price
 * is up to one cycle of latency, so a loop paces only under load, and stops if its callers turn out
 * to be waiting for each answer. See journal/pacing.md.
 */
final class LoopPacer {
  private static final long CYCLE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_EVENTS_PER_SECOND = 3000;

  private long windowStartNanos;
  private long iterationStartNanos;
  private long retryNanos;
  private long eventCount;

  /** The lower of the last two rates before pacing, in the first window of pacing only; else 0. */
  private long unpacedRate;

  private long previousRate;
  private boolean pacing;

  LoopPacer(long nowNanos) {
    windowStartNanos = nowNanos;
    retryNanos = nowNanos;
  }

  void countEvent() {
    eventCount++;
  }

  /** Returns how long the loop sleeps before the iteration that it is about to start. */
  long startIteration(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    long sleepNanos = pacing ? Math.max(0, iterationStartNanos + CYCLE_NANOS - nowNanos) : 0;
    iterationStartNanos = nowNanos + sleepNanos;
    return sleepNanos;
  }

  private void endWindow(long nowNanos) {
    long rate = eventCount * 1_000_000_000 / (nowNanos - windowStartNanos);
    if (pacing && rate < unpacedRate * 3 / 4) {
      pacing = false;
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
    } else if (pacing) {
      pacing = rate >= MIN_EVENTS_PER_SECOND / 2;
      unpacedRate = 0;
    } else if (nowNanos - retryNanos >= 0) {
      unpacedRate = Math.min(rate, previousRate);
      pacing = unpacedRate >= MIN_EVENTS_PER_SECOND;
    }
    previousRate = rate;
    eventCount = 0;
    windowStartNanos = nowNanos;
  }
}
