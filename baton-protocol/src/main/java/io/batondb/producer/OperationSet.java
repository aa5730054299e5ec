package io.batondb.producer;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The unfinished operations of a router. They share one timer, so a request needs none. */
final class OperationSet {
  /** Bounds the cost of scanning when many operations expire in succession. */
  private static final long MIN_SCAN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private final Scheduler scheduler;
  private final Set<Operation> operations = new LinkedHashSet<>();
  private Scheduler.@Nullable Cancellable timer;
  private long timerDeadlineNanos = Router.NO_DEADLINE;
  private boolean closed;

  OperationSet(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Adds {@code operation} unless it is present, and expires it no sooner than {@code
   * deadlineNanos}.
   */
  void add(Operation operation, long deadlineNanos) {
    operations.add(operation);
    if (closed) {
      scheduler.execute(() -> operation.expire(Router.NO_DEADLINE));
    } else {
      armTimer(deadlineNanos);
    }
  }

  void remove(Operation operation) {
    operations.remove(operation);
  }

  void notifyRouteChange() {
    List.copyOf(operations).forEach(Operation::onRouteChange);
  }

  /** Expires every operation, and each one that is added later. */
  void close() {
    closed = true;
    cancelTimer();
    List.copyOf(operations).forEach(operation -> operation.expire(Router.NO_DEADLINE));
  }

  private void armTimer(long deadlineNanos) {
    if (closed || deadlineNanos >= timerDeadlineNanos) {
      return;
    }
    cancelTimer();
    timerDeadlineNanos = deadlineNanos;
    long delayNanos = Math.max(deadlineNanos - scheduler.getNanoTime(), MIN_SCAN_INTERVAL_NANOS);
    timer = scheduler.schedule(Duration.ofNanos(delayNanos), this::expireOperations);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    timerDeadlineNanos = Router.NO_DEADLINE;
  }

  private void expireOperations() {
    cancelTimer();
    long nowNanos = scheduler.getNanoTime();
    List.copyOf(operations).forEach(operation -> operation.expire(nowNanos));
    operations.stream().mapToLong(Operation::getDeadlineNanos).min().ifPresent(this::armTimer);
  }
}
