package io.batondb.producer;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;

/**
 * Derives the flush interval of a group of connections from their traffic, so that the group's
 * flushes stay near a budget. Below the budget, the interval is 0. See journal/gateways.md.
 */
public final class SendPacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private final Scheduler scheduler;
  private final long budgetPeriodNanos;
  private final long maxIntervalNanos;
  private long windowStartNanos;
  private long windowNumber = 1;
  private int messageCount;
  private int connectionCount;
  private long intervalNanos;
  private int activeConnectionCount;

  /** {@code flushesPerSecond} is the budget of all connections together. */
  public SendPacer(Scheduler scheduler, int flushesPerSecond, Duration maxInterval) {
    this.scheduler = scheduler;
    budgetPeriodNanos = Duration.ofSeconds(1).toNanos() / flushesPerSecond;
    maxIntervalNanos = maxInterval.toNanos();
    windowStartNanos = scheduler.getNanoTime();
  }

  public long getIntervalNanos() {
    return intervalNanos;
  }

  /** Returns how many connections had a request in the last window. */
  public int getActiveConnectionCount() {
    return activeConnectionCount;
  }

  /** Counts one request on {@code connection}. */
  public void countRequest(PacedConnection connection) {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      // A connection flushes once per interval plus the gap between two of its messages.
      long messagePeriodNanos = (nowNanos - windowStartNanos) / Math.max(1, messageCount);
      intervalNanos =
          Math.min(
              maxIntervalNanos,
              connectionCount * Math.max(0, budgetPeriodNanos - messagePeriodNanos));
      windowStartNanos = nowNanos;
      windowNumber++;
      activeConnectionCount = connectionCount;
      messageCount = 0;
      connectionCount = 0;
    }
    messageCount++;
    if (connection.lastActiveWindow != windowNumber) {
      connection.lastActiveWindow = windowNumber;
      connectionCount++;
    }
  }
}
