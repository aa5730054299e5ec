package io.batondb.producer;

import java.time.Duration;

/**
 * Decides when a router's request is late, and how many late requests are sent a second time.
 *
 * <p>The delay follows the median latency, which one slow server does not move and general overload
 * does. A hedge costs credit unless it turns out to be useful, so at most 2% of the requests are
 * duplicated without a gain. See journal/hedged-requests.md.
 */
final class HedgePolicy {
  /** One for each follower. Further hedges follow at {@link #REPEAT_INTERVAL_NANOS}. */
  static final int EARLY_HEDGE_COUNT = 2;

  static final long REPEAT_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MIN_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  /** The target of a switchover holds requests on purpose, for less than this time. */
  private static final long MIN_SWITCHOVER_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private static final int MEDIAN_MULTIPLE = 4;
  private static final int MEDIAN_STEP_DIVISOR = 8;

  /** Each response earns one credit. */
  private static final long CREDITS_PER_HEDGE = 50;

  private static final long MAX_CREDITS = 16 * CREDITS_PER_HEDGE;

  /** Kept for the requests that have waited longest. */
  private static final long RESERVED_CREDITS = 2 * CREDITS_PER_HEDGE;

  private static final int BYTES_PER_CREDIT = 512;

  /** The estimated median of the latencies above their connections' minimum, times the multiple. */
  private long marginNanos = MIN_DELAY_NANOS;

  private long credits = MAX_CREDITS;

  /**
   * Records the latency of a request that has succeeded on {@code route} without a hedge's help.
   */
  void recordLatency(Route route, long latencyNanos) {
    route.connection().recordLatency(latencyNanos);
    credits = Math.min(MAX_CREDITS, credits + 1);
    long excessNanos = latencyNanos - route.connection().getMinLatencyNanos();
    marginNanos =
        excessNanos * MEDIAN_MULTIPLE > marginNanos
            ? marginNanos + marginNanos / MEDIAN_STEP_DIVISOR
            : Math.max(MIN_DELAY_NANOS, marginNanos - marginNanos / (MEDIAN_STEP_DIVISOR + 1));
  }

  /** Returns the time after which an attempt on {@code route} is late. */
  long computeDelayNanos(Route route) {
    // The second half of the credits is kept for faults, which an ordinary tail must not use up.
    long delayNanos =
        route.connection().getMinLatencyNanos()
            + (credits > MAX_CREDITS / 2 ? marginNanos : 3 * marginNanos);
    return route.awaitsPromotion() ? Math.max(delayNanos, MIN_SWITCHOVER_DELAY_NANOS) : delayNanos;
  }

  /**
   * Takes and returns the credits for a hedge of {@code byteCount} bytes, or 0 if there are too
   * few.
   */
  long tryAcquireCredits(int byteCount, boolean mayUseReserve) {
    long cost = CREDITS_PER_HEDGE + byteCount / BYTES_PER_CREDIT;
    if (cost > credits - (mayUseReserve ? 0 : RESERVED_CREDITS)) {
      return 0;
    }
    credits -= cost;
    return cost;
  }

  void refundCredits(long cost) {
    credits = Math.min(MAX_CREDITS, credits + cost);
  }
}
