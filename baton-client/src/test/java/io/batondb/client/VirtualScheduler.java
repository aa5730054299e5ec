package io.batondb.client;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A seeded scheduler whose time advances only while a test runs it. */
final class VirtualScheduler implements Scheduler {
  private static final int MAX_EVENT_COUNT = 1_000_000;

  private static final long WALL_ORIGIN_MICROS = 1_800_000_000_000_000L;

  private record Event(long nanos, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private final RandomGenerator random;
  private int executedEventCount;
  private long nowNanos;
  private long eventCount;

  VirtualScheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getWallMicros() {
    return WALL_ORIGIN_MICROS + nowNanos / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    var event = new Event(nowNanos + delay.toNanos(), eventCount++, task);
    events.add(event);
    return () -> events.remove(event);
  }

  int getPendingEventCount() {
    return events.size();
  }

  void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      runNextEvent();
    }
    nowNanos = endNanos;
  }

  /** Runs until {@code condition} holds, and returns the virtual time that it took. */
  Duration runUntil(BooleanSupplier condition) {
    long startNanos = nowNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || nowNanos - startNanos > Duration.ofMinutes(10).toNanos()) {
        throw new AssertionError("the condition is false after 10 virtual minutes");
      }
      runNextEvent();
    }
    return Duration.ofNanos(nowNanos - startNanos);
  }

  private void runNextEvent() {
    if (++executedEventCount > MAX_EVENT_COUNT) {
      throw new AssertionError(
          "more than %d events by nowNanos=%d: a retry loop has no delay"
              .formatted(MAX_EVENT_COUNT, nowNanos));
    }
    Event event = events.remove();
    nowNanos = event.nanos();
    event.task().run();
  }
}
