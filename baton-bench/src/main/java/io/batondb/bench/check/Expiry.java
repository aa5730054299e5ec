package io.batondb.bench.check;

import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When a read may, and when it must, omit a row whose time to live counts from its write. Times are
 * milliseconds of {@code clock}.
 *
 * @param ttl null if rows never expire
 */
public record Expiry(@Nullable Duration ttl, IntSupplier clock) {
  public static final Expiry NEVER = new Expiry(null, () -> 0);

  /** A row expires at most 500 ms early. The rest is for the difference between two clocks. */
  private static final int EARLY_MARGIN_MILLIS = 1000;

  /** A strong read omits the rows that expired over 5 s ago. The rest is a margin, as above. */
  private static final int LATE_MARGIN_MILLIS = 6000;

  /** Returns the expiry of {@code ttl} on the monotonic clock. */
  public static Expiry create(@Nullable Duration ttl) {
    long originNanos = System.nanoTime();
    return ttl == null
        ? NEVER
        : new Expiry(ttl, () -> Math.toIntExact((System.nanoTime() - originNanos) / 1_000_000));
  }

  public int getNowMillis() {
    return clock.getAsInt();
  }

  /** Returns whether a read that ends now may omit a row that was sent at {@code sentMillis}. */
  boolean isPossiblyExpired(int sentMillis) {
    return ttl != null && getNowMillis() - sentMillis >= ttl.toMillis() - EARLY_MARGIN_MILLIS;
  }

  /** Returns whether a read that began at {@code readMillis} must omit the row. */
  boolean isCertainlyExpired(int acknowledgedMillis, int readMillis) {
    return ttl != null && readMillis - acknowledgedMillis > ttl.toMillis() + LATE_MARGIN_MILLIS;
  }
}
