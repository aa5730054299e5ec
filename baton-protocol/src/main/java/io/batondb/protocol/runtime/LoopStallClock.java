package io.batondb.protocol.runtime;

import java.time.Duration;

/**
 * Sums the time for which a periodic timer of an event loop is overdue, because the loop is busy,
 * is paused or gets no CPU. It misses up to one interval and the tolerance of each stall. Not
 * thread-safe.
 */
public final class LoopStallClock {
  private static final Duration OWN_TIMER_INTERVAL = Duration.ofMillis(20);
  private static final long TOLERANCE_NANOS = Duration.ofMillis(5).toNanos();

  /** How long after a stall the loop may still read messages that arrived during it. */
  private static final long BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  private final long intervalNanos;
  private long dueNanos = Long.MAX_VALUE;
  private long endedStallNanos;
  private long lastStallNanos;
  private long lastStallEndNanos;

  /** Creates a clock whose owner calls {@link #recordTick} every {@code interval}. */
  public LoopStallClock(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  /**
   * Returns a clock with its own timer, which runs as long as {@code scheduler}. Any thread may
   * call this.
   */
  public static LoopStallClock startClock(Scheduler scheduler) {
    var clock = new LoopStallClock(OWN_TIMER_INTERVAL);
    scheduler.execute(() -> clock.runTimer(scheduler));
    return clock;
  }

  private void runTimer(Scheduler scheduler) {
    recordTick(scheduler.getNanoTime());
    scheduler.schedule(OWN_TIMER_INTERVAL, () -> runTimer(scheduler));
  }

  /** Returns by how much this tick is late. */
  public long recordTick(long nowNanos) {
    long delayNanos = Math.max(0, nowNanos - dueNanos);
    long stallNanos = getCurrentStallNanos(nowNanos);
    if (stallNanos > 0 && stallNanos >= getRecentStallNanos(nowNanos)) {
      lastStallNanos = stallNanos;
      lastStallEndNanos = nowNanos;
    }
    endedStallNanos += stallNanos;
    dueNanos = nowNanos + intervalNanos;
    return delayNanos;
  }

  /**
   * Returns the sum of all stalls up to {@code nowNanos}, even if the overdue tick has yet to run.
   */
  public long getStalledNanos(long nowNanos) {
    return endedStallNanos + getCurrentStallNanos(nowNanos);
  }

  /**
   * Returns the length of the stall that may have delayed a message read at {@code nowNanos}, or 0.
   */
  public long getRecentStallNanos(long nowNanos) {
    return Math.max(
        getCurrentStallNanos(nowNanos),
        nowNanos - lastStallEndNanos < BACKLOG_NANOS ? lastStallNanos : 0);
  }

  private long getCurrentStallNanos(long nowNanos) {
    return Math.max(TOLERANCE_NANOS, nowNanos - dueNanos) - TOLERANCE_NANOS;
  }
}
