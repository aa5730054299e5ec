package io.batondb.storage.log;

import java.time.Duration;

/**
 * The settings of a {@link WriteAheadLog}. All of them may change between runs.
 *
 * @param segmentBytes the size of a segment file; a multiple of 4096, at most 1 GiB
 * @param minSyncInterval the minimum time between the starts of two batches. A positive value saves
 *     CPU and disk operations and adds up to that much commit latency, so it is zero by default.
 *     Servers use the default; journal/write-ahead-log.md has the measurements.
 */
public record LogSettings(int segmentBytes, Duration minSyncInterval) {
  public static final LogSettings DEFAULT = new LogSettings(64 << 20, Duration.ZERO);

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
    return new LogSettings(segmentBytes, minSyncInterval);
  }

  public LogSettings withMinSyncInterval(Duration minSyncInterval) {
    return new LogSettings(segmentBytes, minSyncInterval);
  }
}
