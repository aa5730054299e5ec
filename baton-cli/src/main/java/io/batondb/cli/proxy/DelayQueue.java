package io.batondb.cli.proxy;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks of one event loop after the one-way delay. The delay is the same for all, so a FIFO
 * queue and one timer replace a timer per message. A new delay also applies to the queued tasks.
 */
final class DelayQueue {
  /** The least time between two wake-ups, and so the largest error that this class adds. */
  private static final long TICK_NANOS = 200_000;

  private record Entry(long sentNanos, Runnable task) {}

  private final EventLoop eventLoop;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long delayNanos;
  private long addedCount;
  private long expiredCount;
  private @Nullable Future<?> timer;

  DelayQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Schedules {@code task}, and returns its sequence number for {@link #hasExpired}. */
  long addTask(Runnable task) {
    entries.add(new Entry(System.nanoTime(), task));
    startTimer(0);
    return addedCount++;
  }

  /** Returns whether a task has run or will run in this tick, so that callers can batch. */
  boolean hasExpired(long sequence) {
    return sequence < expiredCount;
  }

  void setDelayNanos(long newDelayNanos) {
    delayNanos = newDelayNanos;
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    startTimer(0);
  }

  private void startTimer(long minWaitNanos) {
    if (timer == null && !entries.isEmpty()) {
      long waitNanos = entries.getFirst().sentNanos + delayNanos - System.nanoTime();
      timer =
          eventLoop.schedule(
              this::runExpiredTasks, Math.max(waitNanos, minWaitNanos), TimeUnit.NANOSECONDS);
    }
  }

  private void runExpiredTasks() {
    long nowNanos = System.nanoTime();
    var tasks = new ArrayList<Runnable>();
    while (!entries.isEmpty() && nowNanos - entries.getFirst().sentNanos >= delayNanos) {
      tasks.add(entries.removeFirst().task);
    }
    expiredCount += tasks.size();
    timer = null;
    startTimer(TICK_NANOS);
    tasks.forEach(Runnable::run);
  }
}
