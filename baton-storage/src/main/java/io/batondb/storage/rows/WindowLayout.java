package io.batondb.storage.rows;

import io.batondb.protocol.schema.ExpiryRule;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The expiry windows to which a flush writes the rows of one segment. Reads do not depend on it, so
 * it may change between flushes. See journal/shared-windows.md.
 */
record WindowLayout(int shard, long windowMicros, long ttlMicros) {
  /** Expired rows occupy at most one window, and a look-up visits one more than this many. */
  private static final int DEDICATED_WINDOWS_PER_TTL = 8;

  private static final int MIN_SHARED_WINDOWS_PER_TTL = 6;

  /** About 0.7 s. Its doublings include a day, so that common times to live have 7 or 8 windows. */
  private static final long MIN_SHARED_WINDOW_MICROS = TimeUnit.DAYS.toMicros(1) >> 17;

  /** Returns sharded windows whose length is specific to the time to live of {@code rule}. */
  static WindowLayout createDedicated(long segmentId, ExpiryRule rule) {
    long ttlMicros = TimeUnit.MICROSECONDS.convert(rule.getTtl());
    return new WindowLayout(
        FamilyName.getShard(segmentId), ttlMicros / DEDICATED_WINDOWS_PER_TTL, ttlMicros);
  }

  /** Returns the windows that all times to live within the same factor of two have in common. */
  static WindowLayout createShared(ExpiryRule rule) {
    long ttlMicros = TimeUnit.MICROSECONDS.convert(rule.getTtl());
    long factor = ttlMicros / MIN_SHARED_WINDOWS_PER_TTL / MIN_SHARED_WINDOW_MICROS;
    return new WindowLayout(
        FamilyName.SHARED_SHARD,
        Long.highestOneBit(Math.max(1, factor)) * MIN_SHARED_WINDOW_MICROS,
        ttlMicros);
  }

  /**
   * Returns the window of a row that expires at {@code expiryMicros}, or null if that is over two
   * times to live ahead. Any later window is correct too, so {@code nowMicros} only bounds the
   * number of windows.
   */
  @Nullable FamilyName findWindow(long expiryMicros, long nowMicros) {
    long timeMicros = Math.max(expiryMicros, nowMicros);
    return timeMicros - nowMicros > 2 * ttlMicros
        ? null
        : new FamilyName(shard, windowMicros, (timeMicros / windowMicros + 1) * windowMicros);
  }
}
