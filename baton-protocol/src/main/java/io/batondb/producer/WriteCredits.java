package io.batondb.producer;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the unanswered writes on one connection. Under overload the rest waits at the sender,
 * where it costs the receiver nothing, can expire, and can still take another route.
 */
final class WriteCredits {
  /** Senders resume once this part of the credits is free, so that each turn sends a batch. */
  private static final int RESUME_DIVISOR = 8;

  private final Set<Operation> waiters = new LinkedHashSet<>();
  private int limit = Integer.MAX_VALUE;
  private int usedCount;
  private boolean resuming;

  void setLimit(int nextLimit) {
    limit = nextLimit;
  }

  /** Returns whether over half of the credits are in use. */
  boolean isScarce() {
    return usedCount > limit / 2;
  }

  /**
   * If no credit is free, returns false and calls {@link Operation#onCredit} in the order of the
   * refusals.
   */
  boolean tryAcquire(Operation sender) {
    if (usedCount < limit && (resuming || waiters.isEmpty())) {
      usedCount++;
      return true;
    }
    waiters.add(sender);
    return false;
  }

  /** Returns the credit of an attempt that has ended. */
  void release() {
    usedCount--;
    if (waiters.isEmpty() || resuming || usedCount > limit - limit / RESUME_DIVISOR) {
      return;
    }
    resuming = true;
    while (usedCount < limit && !waiters.isEmpty()) {
      Iterator<Operation> iterator = waiters.iterator();
      Operation sender = iterator.next();
      iterator.remove();
      sender.onCredit();
    }
    resuming = false;
  }
}
