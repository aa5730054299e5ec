package io.batondb.transport;

import java.time.Duration;

/**
 * Decides whether a thread may delay its input to form batches. A delay slows callers that wait for
 * each answer, and no others. So the thread tries the other mode at intervals, and paces unless
 * that lowers its input rate. See journal/pacing.md.
 */
final class PacingTrials {

  static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MIN_WINDOWS_PER_TRIAL = 4;
  private static final int MAX_WINDOWS_PER_TRIAL = 64;

  /** The burst after a stall of the process raises the rate of one window. */
  private static final int WINS_TO_STOP_PACING = 2;

  /** A smaller gain from not pacing is taken for noise. */
  private static final double MIN_RATE_GAIN = 1.1;

  private final double minRate;

  /** The moving average of the rate in the windows before a trial. */
  private double usualRate;

  private int windowsUntilTrial;
  private int windowsPerTrial = MIN_WINDOWS_PER_TRIAL;

  /** The windows that the running trial must still win, or 0. */
  private int requiredWinCount;

  private boolean pacing;

  /** Pacing starts at {@code minRate}, and ends at half of it. */
  PacingTrials(double minRate) {
    this.minRate = minRate;
  }

  boolean isPacing() {
    return pacing;
  }

  /** Takes the input rate of a window of at least {@link #WINDOW_NANOS}. */
  void recordWindow(double rate) {
    if (requiredWinCount > 0) {
      recordTrialWindow(rate);
      return;
    }
    usualRate += (rate - usualRate) / 4;
    windowsUntilTrial = Math.max(0, windowsUntilTrial - 1);
    if (usualRate < (pacing ? minRate / 2 : minRate)) {
      pacing = false;
    } else if (windowsUntilTrial == 0) {
      requiredWinCount = pacing ? WINS_TO_STOP_PACING : 1;
      pacing = !pacing;
    }
  }

  private void recordTrialWindow(double rate) {
    boolean won = pacing ? usualRate < rate * MIN_RATE_GAIN : rate >= usualRate * MIN_RATE_GAIN;
    if (!won) {
      requiredWinCount = 0;
      pacing = !pacing;
      windowsPerTrial = Math.min(4 * windowsPerTrial, MAX_WINDOWS_PER_TRIAL);
    } else if (--requiredWinCount == 0) {
      // A burst can decide a trial, so a change of mode is checked again soon.
      windowsPerTrial = MIN_WINDOWS_PER_TRIAL;
      usualRate = rate;
    }
    windowsUntilTrial = windowsPerTrial;
  }
}
