package io.batondb.core.partition.timing;

/** Summarizes the latencies since it was last read. Not thread-safe. */
public final class LatencyWindow {
  private static final int MIN_SAMPLE_COUNT = 8;

  private double squareSum;
  private long sampleCount;

  public void recordLatency(long nanos) {
    squareSum += (double) nanos * nanos;
    sampleCount++;
  }

  /**
   * Starts a new window, and returns the root mean square of the last one, or NaN if it has too few
   * samples. That follows the tail more than the mean does, and is steadier than a percentile.
   */
  public double takeLatencyNanos() {
    double nanos = sampleCount < MIN_SAMPLE_COUNT ? Double.NaN : Math.sqrt(squareSum / sampleCount);
    squareSum = 0;
    sampleCount = 0;
    return nanos;
  }
}
