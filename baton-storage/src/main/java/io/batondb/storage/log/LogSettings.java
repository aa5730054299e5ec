package io.batondb.storage.log;

import java.time.Duration;

/**
 * The settings of a {@link WriteAheadLog}. All of them may change between runs.
 *
 * @param segmentBytes the size of a segment file; a multiple of 4096, at most 1 GiB
 * @param minSyncInterval the minimum time between the starts of two batches. A positive value saves
 *     CPU and disk operations and adds up to that much commit latency, so it is zero by default.
 *     Servers use the default; journal/write-ahead-log.md has the measurements.
 * @param erasureDelay the time from the write of an entry until no file has it, if its group
 *     follows {@link WriteAheadLog#findErasureTargets}
 */
public record LogSettings(int segmentBytes, Duration minSyncInterval, Duration erasureDelay) {
  public static final LogSettings DEFAULT =
      new LogSettings(64 << 20, Duration.ZERO, Duration.ofDays(30));

  /**
   * An entry spends at most one period each in the active segment, in a sealed one, and in a
   * recycled file. The fourth is slack for the truncation.
   */
  private static final int ERASURE_PERIOD_COUNT = 4;

  public LogSettings {
    if (segmentBytes <= 0 || segmentBytes > 1 << 30 || segmentBytes % Frame.BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "segmentBytes=%d must be a positive multiple of %d and at most 1 GiB"
              .formatted(segmentBytes, Frame.BLOCK_BYTES));
    }
    if (minSyncInterval.isNegative()) {
      throw new IllegalArgumentException("minSyncInterval=" + minSyncInterval + " is negative");
    }
  }

  public LogSettings withSegmentBytes(int segmentBytes) {
    return new LogSettings(segmentBytes, minSyncInterval, erasureDelay);
  }

  public LogSettings withMinSyncInterval(Duration minSyncInterval) {
    return new LogSettings(segmentBytes, minSyncInterval, erasureDelay);
  }

  public LogSettings withErasureDelay(Duration erasureDelay) {
    return new LogSettings(segmentBytes, minSyncInterval, erasureDelay);
  }

  long getErasurePeriodMillis() {
    return erasureDelay.toMillis() / ERASURE_PERIOD_COUNT;
  }
}
