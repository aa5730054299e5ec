package io.batondb.producer;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The unfinished operations of a router. They share their timers, so a request needs none. */
final class OperationSet {
  /** Bounds the cost of scanning when many operations expire in succession. */
  private static final long MIN_SCAN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** After a longer stall of this thread, the responses may only be waiting to be read. */
  private static final long MAX_TIMER_DELAY_NANOS = Duration.ofMillis(15).toNanos();

  private final Scheduler scheduler;
  private final Set<Operation> operations = new LinkedHashSet<>();
  private final ScanTimer expiryTimer = new ScanTimer(this::expireOperations);
  private final ScanTimer hedgeTimer = new ScanTimer(this::sendHedges);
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
      expiryTimer.scheduleScan(deadlineNanos);
    }
  }

  /** Calls {@link Operation#sendHedges} no sooner than {@code dueNanos}. */
  void scheduleHedge(long dueNanos) {
    hedgeTimer.scheduleScan(dueNanos);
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
    expiryTimer.cancel();
    hedgeTimer.cancel();
    List.copyOf(operations).forEach(operation -> operation.expire(Router.NO_DEADLINE));
  }

  private void sendHedges() {
    if (operations.isEmpty()) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - hedgeTimer.scanAtNanos > MAX_TIMER_DELAY_NANOS) {
      hedgeTimer.scheduleScan(nowNanos);
      return;
    }
    long nextDueNanos = Router.NO_DEADLINE;
    // Sending runs no callback, so the set does not change.
    for (Operation operation : operations) {
      nextDueNanos = Math.min(nextDueNanos, operation.sendHedges(nowNanos));
    }
    hedgeTimer.scheduleScan(nextDueNanos);
  }

  private void expireOperations() {
    long nowNanos = scheduler.getNanoTime();
    List.copyOf(operations).forEach(operation -> operation.expire(nowNanos));
    operations.stream()
        .mapToLong(Operation::getDeadlineNanos)
        .min()
        .ifPresent(expiryTimer::scheduleScan);
  }

  /** Runs a scan of the operations at the earliest of the requested times. */
  private final class ScanTimer {
    private final Runnable scan;
    private Scheduler.@Nullable Cancellable timer;
    private long requestedNanos = Router.NO_DEADLINE;
    private long scanAtNanos;

    ScanTimer(Runnable scan) {
      this.scan = scan;
    }

    void scheduleScan(long dueNanos) {
      if (closed || dueNanos >= requestedNanos) {
        return;
      }
      cancel();
      requestedNanos = dueNanos;
      long nowNanos = scheduler.getNanoTime();
      scanAtNanos = Math.max(dueNanos, nowNanos + MIN_SCAN_INTERVAL_NANOS);
      timer =
          scheduler.schedule(
              Duration.ofNanos(scanAtNanos - nowNanos),
              () -> {
                timer = null;
                requestedNanos = Router.NO_DEADLINE;
                scan.run();
              });
    }

    void cancel() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      requestedNanos = Router.NO_DEADLINE;
    }
  }
}
