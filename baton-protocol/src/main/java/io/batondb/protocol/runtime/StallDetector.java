package io.batondb.protocol.runtime;

import java.time.Duration;

/**
 * Decides when a connection must be replaced: once its progress count has not changed for a
 * timeout. A slow connection makes progress, and so does one whose peer applies backpressure. See
 * {@link Connection#getProgressCount}.
 */
public final class StallDetector {
  /** More time between two checks is a pause of this process, which says nothing about the peer. */
  private static final long MAX_CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final Scheduler scheduler;
  private final long timeoutNanos;
  private long lastProgressCount;
  private long checkedAtNanos;
  private long stalledNanos;

  public StallDetector(Scheduler scheduler, Duration timeout) {
    this.scheduler = scheduler;
    timeoutNanos = timeout.toNanos();
  }

  /** Starts the timeout again, for a new connection or for one that was not expected to answer. */
  public void restartTimeout() {
    checkedAtNanos = scheduler.getNanoTime();
    stalledNanos = 0;
  }

  /** Returns whether the connection has stalled. Call it at least twice a second. */
  public boolean detectStall(long progressCount) {
    if (progressCount != lastProgressCount) {
      lastProgressCount = progressCount;
      restartTimeout();
      return false;
    }
    long nowNanos = scheduler.getNanoTime();
    stalledNanos += Math.min(nowNanos - checkedAtNanos, MAX_CHECK_INTERVAL_NANOS);
    checkedAtNanos = nowNanos;
    return stalledNanos >= timeoutNanos;
  }
}
