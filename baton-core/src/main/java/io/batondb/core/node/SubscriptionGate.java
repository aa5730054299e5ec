package io.batondb.core.node;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps the many clients of a starting server waiting until its replicas have leaders. A client
 * sends its backlog once it has an answer, and refusing that would delay the elections and the
 * other clients' handshakes. See journal/restart-storm.md.
 */
final class SubscriptionGate {
  /** The backlog of fewer clients delays nothing. */
  static final int MAX_EARLY_SUBSCRIPTION_COUNT = 256;

  /** Half of the silence after which a client dials again. */
  static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final Scheduler scheduler;
  private final BooleanSupplier hasAllLeaders;
  private final long deadlineNanos;
  private boolean started;

  SubscriptionGate(Scheduler scheduler, BooleanSupplier hasAllLeaders) {
    this.scheduler = scheduler;
    this.hasAllLeaders = hasAllLeaders;
    deadlineNanos = scheduler.getNanoTime() + TIMEOUT.toNanos();
  }

  /** Runs on every tick. Returns true once, when the start has ended. */
  boolean tryEndStart() {
    if (started || (scheduler.getNanoTime() < deadlineNanos && !hasAllLeaders.getAsBoolean())) {
      return false;
    }
    started = true;
    return true;
  }

  /** {@code subscriptionCount} includes those that have been answered. */
  boolean isOpen(int subscriptionCount) {
    return started || subscriptionCount <= MAX_EARLY_SUBSCRIPTION_COUNT;
  }
}
