package io.batondb.core.partition.snapshot;

import io.batondb.core.partition.ShardContext;

/**
 * Decides when one side of a transfer stops waiting for the other. It waits for as long as the
 * transfer has taken, which is what a restart would cost, within limits. It ignores the pauses of
 * its own server, during which the other side's messages are queued.
 */
final class StallTimer {
  static final long MAX_TIMEOUT_MILLIS = 60_000;

  /** A longer interval between two calls is a pause of this server. */
  private static final long MAX_STEP_NANOS = 500_000_000;

  private final ShardContext context;
  private final long minTimeoutMillis;
  private final long maxTimeoutMillis;
  private long updatedAtNanos;
  private long stalledNanos;
  private long durationNanos;

  StallTimer(ShardContext context, long minTimeoutMillis, long maxTimeoutMillis) {
    this.maxTimeoutMillis = maxTimeoutMillis;
    this.context = context;
    this.minTimeoutMillis = minTimeoutMillis;
    updatedAtNanos = context.getNanoTime();
  }

  /** Counts the time since the previous call. The caller calls it at least twice a second. */
  void advance() {
    long nowNanos = context.getNanoTime();
    stalledNanos += Math.min(nowNanos - updatedAtNanos, MAX_STEP_NANOS);
    updatedAtNanos = nowNanos;
  }

  void recordProgress() {
    advance();
    durationNanos += stalledNanos;
    stalledNanos = 0;
  }

  boolean isExpired() {
    advance();
    return stalledNanos / 1_000_000
        > Math.clamp(durationNanos / 1_000_000, minTimeoutMillis, maxTimeoutMillis);
  }
}
