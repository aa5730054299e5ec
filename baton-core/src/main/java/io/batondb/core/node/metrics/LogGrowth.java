package io.batondb.core.node.metrics;

/**
 * Estimates how fast the log would grow if nothing were truncated, from one sample of its size per
 * second.
 */
public final class LogGrowth {
  private static final int WINDOW_SECONDS = 300;

  private long previousSizeBytes;
  private int sampleCount;
  private double bytesPerSecond;

  public void recordSize(long sizeBytes) {
    if (sampleCount > 0) {
      // The plain mean until the window is full, and an exponential moving average from then on.
      bytesPerSecond += (Math.max(0, sizeBytes - previousSizeBytes) - bytesPerSecond) / sampleCount;
    }
    sampleCount = Math.min(WINDOW_SECONDS, sampleCount + 1);
    previousSizeBytes = sizeBytes;
  }

  /**
   * Returns the time until the log reaches {@code budgetBytes}, which is infinite if it has not
   * grown.
   */
  public double estimateRemainingSeconds(long budgetBytes) {
    return budgetBytes <= previousSizeBytes
        ? 0
        : (budgetBytes - previousSizeBytes) / bytesPerSecond;
  }
}
