package io.batondb.server.rolestore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a member at its first failed or hung disk operation. ZooKeeper would retry a failed fsync,
 * and rejoin with transactions that are only in its memory.
 */
final class MemberFailureGuard {
  /** A disk operation with a result. */
  interface DiskCall<T> {
    T call() throws IOException;
  }

  /** A disk operation without a result. */
  interface DiskAction {
    void run() throws IOException;
  }

  /** Runs before each disk operation, and can delay or fail it. */
  interface DiskInterceptor {
    void interceptOperation(String operation) throws IOException;
  }

  /** The timeout is counted in ticks, so that a pause of the whole process counts as one. */
  private static final int TIMEOUT_TICK_COUNT = 20;

  private static final int STALL_TICK_COUNT = 3;

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("role-store-disk-timeout").daemon().factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private final Duration diskTimeout;
  private final DiskInterceptor interceptor;
  private final Consumer<RuntimeException> onFailure;
  private final AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
  private final Set<AtomicInteger> pendingTickCounts = ConcurrentHashMap.newKeySet();
  private volatile boolean running;

  MemberFailureGuard(
      Duration diskTimeout, DiskInterceptor interceptor, Consumer<RuntimeException> onFailure) {
    this.diskTimeout = diskTimeout;
    this.interceptor = interceptor;
    this.onFailure = onFailure;
  }

  /** While the member starts or stops, an error only goes to the caller of the operation. */
  void setRunning(boolean running) {
    this.running = running;
  }

  /** Fails every later operation, and returns {@code failure}. */
  RuntimeException reportFailure(RuntimeException failure) {
    if (firstFailure.compareAndSet(null, failure) && running) {
      onFailure.accept(failure);
    }
    return failure;
  }

  /** Returns whether a disk operation has lasted so long that an election may fail. */
  boolean isDiskStalled() {
    return pendingTickCounts.stream().anyMatch(tickCount -> tickCount.get() >= STALL_TICK_COUNT);
  }

  void requireNoFailure() {
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw new IllegalStateException("the member has failed: " + failure.getMessage(), failure);
    }
  }

  void runOperation(String operation, DiskAction action) {
    callOperation(
        operation,
        () -> {
          action.run();
          return true;
        });
  }

  <T> T callOperation(String operation, DiskCall<T> call) {
    requireNoFailure();
    try {
      return callWithTimeout(operation, call);
    } catch (IOException e) {
      throw reportFailure(new UncheckedIOException("cannot %s: %s".formatted(operation, e), e));
    } catch (RuntimeException e) {
      throw reportFailure(e);
    }
  }

  /** Only a timeout ends the member. The caller handles an error. */
  <T> T callWithTimeout(String operation, DiskCall<T> call) throws IOException {
    var tickCount = new AtomicInteger();
    long tickNanos = diskTimeout.toNanos() / TIMEOUT_TICK_COUNT;
    Runnable tick =
        () -> {
          if (tickCount.incrementAndGet() == TIMEOUT_TICK_COUNT) {
            reportTimeout(operation);
          }
        };
    Future<?> timeout =
        TIMER.scheduleWithFixedDelay(tick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    pendingTickCounts.add(tickCount);
    try {
      interceptor.interceptOperation(operation);
      return call.call();
    } finally {
      pendingTickCounts.remove(tickCount);
      timeout.cancel(false);
    }
  }

  private void reportTimeout(String operation) {
    var failure =
        new IllegalStateException(
            "cannot %s within diskTimeout=%d ms".formatted(operation, diskTimeout.toMillis()));
    firstFailure.compareAndSet(null, failure);
    onFailure.accept(failure);
  }
}
