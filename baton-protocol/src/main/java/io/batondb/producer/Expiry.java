package io.batondb.producer;

import io.batondb.protocol.runtime.Scheduler;

/**
 * A point in time on both clocks. It has passed once either clock says so, because the monotonic
 * clock omits a system suspend, and the wall clock may step back.
 */
public record Expiry(long nanos, long wallMicros) {
  static final Expiry PASSED = new Expiry(0, 0);

  static Expiry readClocks(Scheduler scheduler) {
    return new Expiry(scheduler.getNanoTime(), scheduler.getWallMicros());
  }

  Expiry plusNanos(long addedNanos) {
    return new Expiry(nanos + addedNanos, wallMicros + addedNanos / 1000);
  }

  long getRemainingNanos(Scheduler scheduler) {
    return Math.min(
        nanos - scheduler.getNanoTime(), (wallMicros - scheduler.getWallMicros()) * 1000);
  }

  Expiry selectEarlier(Expiry other) {
    return nanos <= other.nanos && wallMicros <= other.wallMicros
        ? this
        : new Expiry(Math.min(nanos, other.nanos), Math.min(wallMicros, other.wallMicros));
  }
}
