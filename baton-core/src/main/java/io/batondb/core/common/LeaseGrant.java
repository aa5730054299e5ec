package io.batondb.core.common;

import io.batondb.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * The immutable state of a server's lease. It expires by itself, so a stale copy can only refuse
 * more.
 *
 * @param startNanos a time before the request that has proven the documents current
 * @param wallOffsetMicros the wall clock minus the monotonic clock, when the grant was last
 *     examined
 */
public record LeaseGrant(long startNanos, long wallOffsetMicros) {
  /**
   * Covers an election in the role store, and bounds a failover. See
   * journal/leases-and-failover.md.
   */
  public static final long DURATION_MILLIS = 5000;

  /** On a {@link WaitClock}. Allows the clocks' rates to differ by 5%, and one jump of any size. */
  public static final long EXPIRY_WAIT_MILLIS =
      DURATION_MILLIS + DURATION_MILLIS / 20 + WaitClock.MAX_STEP_MILLIS;

  public static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(DURATION_MILLIS);

  /** A larger forward step of the wall clock counts as a suspension. */
  private static final long MAX_CLOCK_STEP_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  public static final LeaseGrant NONE = new LeaseGrant(-DURATION_NANOS, Long.MAX_VALUE);

  public long getRemainingNanos(Scheduler scheduler) {
    long nowNanos = scheduler.getNanoTime();
    return mayHaveSuspended(scheduler.getWallMicros() - nowNanos / 1000)
        ? 0
        : Math.max(0, DURATION_NANOS - (nowNanos - startNanos));
  }

  /**
   * The monotonic clock stops while the machine is suspended, which shows only as a forward step of
   * the wall clock. Any other step costs one renewal.
   */
  public boolean mayHaveSuspended(long currentOffsetMicros) {
    return currentOffsetMicros - MAX_CLOCK_STEP_MICROS > wallOffsetMicros;
  }
}
