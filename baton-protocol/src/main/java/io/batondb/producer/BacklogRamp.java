package io.batondb.producer;

import io.batondb.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Releases the writes that have waited through a cluster's outage to one of its servers, oldest
 * first, in a window that grows with each acknowledgement. Otherwise each client would send its
 * whole backlog at once, and the oldest write of the last client would wait for the newest writes
 * of all others. See journal/restart-storm.md.
 */
final class BacklogRamp {
  private static final int INITIAL_LIMIT = 4;

  /** After this many ticks, no partition that is still unavailable holds back the others. */
  private static final int MAX_TICK_COUNT = 10;

  private record Waiter(Operation sender, long deadlineNanos, long arrivalIndex) {}

  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::deadlineNanos).thenComparingLong(Waiter::arrivalIndex));
  private final Map<Operation, Waiter> waitersBySender = new HashMap<>();
  private long limit;
  private int inFlightCount;
  private int tickCount;
  private long arrivalCount;

  /** The window opens in a later task, by which all waiting writes have asked for it. */
  BacklogRamp(Scheduler scheduler) {
    scheduler.execute(() -> raiseLimit(INITIAL_LIMIT));
  }

  /**
   * Returns whether a write with {@code deadlineNanos} may be sent now. Otherwise it calls {@link
   * Operation#onCredit} later, in the order of the deadlines.
   */
  boolean admitWrite(Operation sender, long deadlineNanos) {
    if (inFlightCount < limit
        && (waiters.isEmpty() || deadlineNanos <= waiters.first().deadlineNanos())) {
      return true;
    }
    var waiter = new Waiter(sender, deadlineNanos, arrivalCount++);
    Waiter previous = waitersBySender.put(sender, waiter);
    if (previous != null) {
      waiters.remove(previous);
    }
    waiters.add(waiter);
    return false;
  }

  void recordAttempt() {
    inFlightCount++;
  }

  void recordResponse(boolean acknowledged) {
    inFlightCount--;
    raiseLimit(acknowledged ? 1 : 0);
  }

  /**
   * Must be called every {@link ServerConnection#TICK_INTERVAL}. Returns false once no write waits,
   * which ends the ramp.
   */
  boolean advanceTick() {
    raiseLimit(++tickCount < MAX_TICK_COUNT ? 1 : Integer.MAX_VALUE);
    return !waiters.isEmpty();
  }

  private void raiseLimit(int increment) {
    limit += increment;
    while (inFlightCount < limit && !waiters.isEmpty()) {
      Operation sender = Objects.requireNonNull(waiters.pollFirst()).sender();
      waitersBySender.remove(sender);
      sender.onCredit();
    }
  }
}
