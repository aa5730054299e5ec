package io.batondb.transport;

import java.time.Duration;

/**
 * Decides when a busy event loop, or the {@link Inbox}, polls on a fixed cycle instead of reacting
 * to each event.
 *
 * <p>Waking a waiting thread costs its sender as much as a whole request. A loop that polls on a
 * fixed cycle is never woken, and its iterations form batches for everything downstream. The price
 * is up to one cycle of latency, which slows callers that wait for each answer. So a busy loop
 * tries the other mode for one window at intervals, and paces unless that lowers its event rate.
 * See journal/pacing.md.
 */
final class LoopPacer {

  private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MIN_WINDOWS_PER_TRIAL = 4;
  private static final int MAX_WINDOWS_PER_TRIAL = 64;
  private static final long MIN_EVENTS_PER_SECOND = 3000;

  /** A smaller gain from not pacing is taken for noise. */
  private static final double MIN_RATE_GAIN = 1.1;

  private final long cycleNanos;
  private long windowStartNanos;
  private long iterationStartNanos;
  private long eventCount;

  /** The moving average of the rate in the windows before a trial. */
  private double usualRate;

  private int windowsUntilTrial;
  private int windowsPerTrial = MIN_WINDOWS_PER_TRIAL;
  private boolean inTrial;
  private boolean pacing;

  LoopPacer(Duration cycle, long nowNanos) {
    cycleNanos = cycle.toNanos();
    windowStartNanos = nowNanos;
  }

  void countEvent() {
    eventCount++;
  }

  /** Returns how long the loop sleeps before the iteration that it is about to start. */
  long startIteration(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(eventCount * 1e9 / (nowNanos - windowStartNanos));
      eventCount = 0;
      windowStartNanos = nowNanos;
    }
    // The previous iteration may have started before its sleep ended.
    long sleepNanos =
        pacing ? Math.max(0, Math.min(0, iterationStartNanos - nowNanos) + cycleNanos) : 0;
    iterationStartNanos = nowNanos + sleepNanos;
    return sleepNanos;
  }

  private void endWindow(double rate) {
    if (inTrial) {
      inTrial = false;
      boolean trialWon =
          pacing ? usualRate < rate * MIN_RATE_GAIN : rate >= usualRate * MIN_RATE_GAIN;
      if (trialWon) {
        // A burst can decide a trial, so a change of mode is checked again soon.
        windowsPerTrial = MIN_WINDOWS_PER_TRIAL;
        usualRate = rate;
      } else {
        pacing = !pacing;
        windowsPerTrial = Math.min(4 * windowsPerTrial, MAX_WINDOWS_PER_TRIAL);
      }
      windowsUntilTrial = windowsPerTrial;
      return;
    }
    usualRate += (rate - usualRate) / 4;
    windowsUntilTrial = Math.max(0, windowsUntilTrial - 1);
    if (usualRate < (pacing ? MIN_EVENTS_PER_SECOND / 2 : MIN_EVENTS_PER_SECOND)) {
      pacing = false;
    } else if (windowsUntilTrial == 0) {
      inTrial = true;
      pacing = !pacing;
    }
  }
}
