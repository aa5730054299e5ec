package io.batondb.core.common;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The clock of every wait for another server's lease, and of every age that can shorten one. It
 * follows the monotonic clock, but advances by at most {@link #MAX_STEP_MILLIS} between two reads,
 * because a longer gap may be a jump of the clock source. A server's own lease must count such a
 * gap, and never uses this clock. See journal/lease-waits.md.
 */
public final class WaitClock {
  /** Twice the interval of the server's tick, which calls {@link #advance}. */
  public static final long MAX_STEP_MILLIS = 100;

  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(MAX_STEP_MILLIS);

  private final LongSupplier getMonotonicNanos;
  private long readAtNanos;
  private long elapsedNanos;

  public WaitClock(LongSupplier getMonotonicNanos) {
    this.getMonotonicNanos = getMonotonicNanos;
    readAtNanos = getMonotonicNanos.getAsLong();
  }

  /** Counts the time since the last read. */
  public void advance() {
    long nowNanos = getMonotonicNanos.getAsLong();
    elapsedNanos += Math.clamp(nowNanos - readAtNanos, 0, MAX_STEP_NANOS);
    readAtNanos = nowNanos;
  }

  /** Returns the time that has been counted since this clock was created. */
  public long getMillis() {
    advance();
    return TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
  }
}
