package io.batondb.protocol.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The owner thread of a state machine, with its clocks and its random source. Only {@link #execute}
 * and {@link #getBatchIntervalNanos} may be called from another thread.
 */
public interface Scheduler extends Executor {
  /**
   * Returns a monotonic time with an arbitrary, non-negative origin. It also advances while the
   * process is paused.
   */
  long getNanoTime();

  /**
   * Returns the wall clock in microseconds since 1970. It may jump, and may differ between
   * machines.
   */
  long getWallMicros();

  RandomGenerator getRandom();

  /** Runs {@code task} on the owner thread, after the events that are already queued. */
  @Override
  void execute(Runnable task);

  /**
   * Like {@link #execute}, but a busy event loop runs {@code task} before it next writes to its
   * sockets, ahead of the other queued events. Call it on the owner thread.
   */
  default void executeAfterIteration(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} on the owner thread after {@code delay}. */
  Cancellable schedule(Duration delay, Runnable task);

  /**
   * Passes the result of {@code work} to {@code onResult} on the owner thread, inside this call or
   * later. The work may take milliseconds, because it may run on another thread. It must read only
   * immutable data.
   */
  default <T> void computeInBackground(Supplier<T> work, Consumer<T> onResult) {
    onResult.accept(work.get());
  }

  /** Returns the wall clock in milliseconds since 1970. */
  default long getWallMillis() {
    return getWallMicros() / 1000;
  }

  /** Returns how long the message that is being delivered has waited for the owner thread, or 0. */
  default long getMessageDelayNanos() {
    return 0;
  }

  /**
   * Returns the interval at which requests are being delivered in batches. It grows with the load
   * of the owner thread, and is 0 while that is nearly idle.
   */
  default long getBatchIntervalNanos() {
    return 0;
  }

  /** Returns the share of the recent time for which the owner thread has been busy. */
  default int getBusyPercent() {
    return 0;
  }

  /**
   * Returns whether the owner thread is so busy that work which no client waits for should be done
   * in larger batches.
   */
  default boolean isBatching() {
    return false;
  }

  /** Sets the number of servers to which a batch may cost a message. The default is 0. */
  default void setNeighborCount(int neighborCount) {}

  /** Limits the delay of messages. The default is {@link Urgency#NORMAL}. */
  default void setUrgency(Urgency urgency) {}

  /** Returns the urgency that is in force. A scheduler that forms no batches has only one. */
  default Urgency getUrgency() {
    return Urgency.NORMAL;
  }

  /** A scheduled task. */
  interface Cancellable {
    /** Prevents the task from running. Has no effect once it has run. */
    void cancel();
  }
}
