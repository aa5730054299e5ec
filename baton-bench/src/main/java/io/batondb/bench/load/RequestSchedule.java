package io.batondb.bench.load;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The due times of one thread's open loop. Any thread may claim the next request. */
final class RequestSchedule {
  private final Timeline timeline;
  private final double rate;
  private final double phase = ThreadLocalRandom.current().nextDouble();
  private final AtomicLong claimedCount = new AtomicLong();
  private volatile boolean blocked;

  RequestSchedule(Timeline timeline, double rate) {
    this.timeline = timeline;
    this.rate = rate;
  }

  long getNextDueNanos() {
    return getDueNanos(claimedCount.get());
  }

  long getDueNanos(long index) {
    return timeline.getDueNanos(index + phase, rate);
  }

  /**
   * Returns the index of the next request, which no other call returns, or -1 unless it is due by
   * {@code limitNanos} and before the end.
   */
  long tryClaimRequest(long limitNanos) {
    while (true) {
      long index = claimedCount.get();
      long dueNanos = getDueNanos(index);
      if (dueNanos - limitNanos > 0 || timeline.isAfterEnd(dueNanos)) {
        return -1;
      }
      if (claimedCount.compareAndSet(index, index + 1)) {
        return index;
      }
    }
  }

  /** Returns whether the schedule's own thread has waited for its limit of requests in flight. */
  boolean isBlocked() {
    return blocked;
  }

  void setBlocked(boolean blocked) {
    this.blocked = blocked;
  }
}
