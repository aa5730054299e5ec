package io.batondb.storage.rows;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the rate at which compaction may write. All segments and all replicas are due together,
 * and at full speed that burst takes the disk from the write-ahead log. Only the flush thread uses
 * it. {@code journal/flush-and-compaction.md} has the measurements.
 */
final class CompactionPacer {
  static final long MIN_BYTES_PER_SECOND = 32 << 20;
  static final long UNLIMITED_BYTES_PER_SECOND = 1L << 36;

  /** Flushes are delayed at a higher count, so pacing alone never slows them. */
  static final int MAX_PACED_RUN_COUNT = 96;

  private static final double SMOOTHING_NANOS = TimeUnit.SECONDS.toNanos(20);

  private long previousNanos;
  private long previousBytes;
  private double flushBytesPerSecond;

  CompactionPacer(long nowNanos) {
    previousNanos = nowNanos;
  }

  /**
   * Returns the rate in bytes per second.
   *
   * @param flushedBytes the total since construction
   * @param windowRunCount the highest count of any window
   */
  long updateRate(long nowNanos, long flushedBytes, int windowRunCount) {
    long elapsedNanos = Math.max(1, nowNanos - previousNanos);
    double latestRate = (flushedBytes - previousBytes) * 1e9 / elapsedNanos;
    flushBytesPerSecond +=
        (latestRate - flushBytesPerSecond) * -Math.expm1(-elapsedNanos / SMOOTHING_NANOS);
    previousNanos = nowNanos;
    previousBytes = flushedBytes;
    return windowRunCount > MAX_PACED_RUN_COUNT
        ? UNLIMITED_BYTES_PER_SECOND
        : Math.max(MIN_BYTES_PER_SECOND, (long) flushBytesPerSecond);
  }
}
