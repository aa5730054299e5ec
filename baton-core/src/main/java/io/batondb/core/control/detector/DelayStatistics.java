package io.batondb.core.control.detector;

/** The decaying mean and peak of a delay that is sampled once per tick. */
final class DelayStatistics {
  /** A time constant of 1 s. */
  private static final double MEAN_WEIGHT = 0.05;

  /** A half-life of 2 s. */
  private static final double PEAK_DECAY = 0.983;

  // The limits keep one long outage from dominating the following seconds.
  private static final double MAX_MEAN_MILLIS = 200;
  private static final double MAX_PEAK_MILLIS = 500;

  private double meanMillis;
  private double peakMillis;

  void recordDelay(double delayMillis) {
    meanMillis += MEAN_WEIGHT * (Math.min(delayMillis, MAX_MEAN_MILLIS) - meanMillis);
    peakMillis = Math.max(peakMillis * PEAK_DECAY, Math.min(delayMillis, MAX_PEAK_MILLIS));
  }

  double getMeanMillis() {
    return meanMillis;
  }

  double getPeakMillis() {
    return peakMillis;
  }
}
