package io.batondb.transport;

import io.batondb.protocol.runtime.Urgency;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Derives a server's batch interval from the share of the time for which its owner thread is busy.
 *
 * <p>Most of the cost of a small batch is fixed, so a longer interval lowers that share, and the
 * two settle. The share is measured on the wall clock: a server that gets less CPU takes larger
 * batches, like one that has more load. See journal/batch-interval.md.
 */
final class OwnerPacer implements Loop.Pacer {

  /** An owner that is less busy delays only frequent messages. */
  private static final double MIN_BUSY_SHARE = 0.1;

  /**
   * The share at which the interval reaches its maximum. It grows with the cube of the share, so
   * that a server with spare capacity pays little latency.
   */
  private static final double MAX_BUSY_SHARE = 0.7;

  static final long MAX_INTERVAL_NANOS = Duration.ofMillis(24).toNanos();

  /**
   * The least interval while messages are frequent. Without it, an owner with spare time runs a
   * round and an fsync for nearly every message. See journal/interval-bounds.md.
   */
  private static final long FREQUENT_INPUT_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** The rate from which that whole interval applies. None of it does at half of this rate. */
  private static final double FREQUENT_MESSAGES_PER_SECOND = 3000;

  /**
   * A round with this many messages for each server that it involves is not prolonged. Its fixed
   * cost is then small, and a longer wait only slows callers with a limit on requests in flight.
   * See journal/interval-bounds.md.
   */
  private static final int FULL_ROUND_MESSAGES_PER_SERVER = 128;

  /** A round costs each neighbor two messages, which the other machines pay for too. */
  private static final long INTERVAL_NANOS_PER_NEIGHBOR = Duration.ofMillis(1).toNanos();

  /** The share from which the neighbors' whole interval applies. */
  private static final double FULL_NEIGHBOR_BUSY_SHARE = 0.3;

  /**
   * A new Active has been lightly loaded, and new requests must leave it time for the held ones.
   */
  private static final long MIN_CRITICAL_INTERVAL_NANOS = Duration.ofMillis(8).toNanos();

  /** A commit waits for about two cycles of the loop. */
  static final int CYCLES_PER_INTERVAL = 8;

  /** Code that runs once after each wake-up is cold. See journal/owner-cost.md. */
  private static final long BACKGROUND_CYCLE_NANOS = Duration.ofMillis(20).toNanos();

  /** A shorter sleep costs as much as the wake-up that it saves. */
  private static final long MIN_SLEEP_NANOS = Duration.ofMillis(1).toNanos() / 5;

  private static final int SMOOTHING_WINDOW_COUNT = 8;
  private static final int SMOOTHING_WAIT_COUNT = 64;
  private static final long MIN_INPUT_BYTES_PER_SECOND = 64 << 10;

  private final PacingTrials trials = new PacingTrials(MIN_INPUT_BYTES_PER_SECOND);
  private final AtomicLong windowInputBytes = new AtomicLong();
  private final AtomicLong windowMessageCount = new AtomicLong();
  private Urgency urgency = Urgency.NORMAL;
  private int neighborCount;
  private long windowStartNanos;
  private long windowBusyNanos;
  private double busyShare;
  private double messageRate;
  private volatile long intervalNanos;

  /** The time for which the loop has been busy since it last had nothing to do. */
  private long cycleBusyNanos;

  /** Whether the running iteration began with nothing to do. */
  private boolean waiting;

  private long waitStartNanos;
  private double meanWaitNanos;

  OwnerPacer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Counts requests and stream records when they arrive, on any thread. */
  void countInput(int messageCount, long byteCount) {
    windowMessageCount.addAndGet(messageCount);
    windowInputBytes.addAndGet(byteCount);
  }

  /** The owner's own sockets carry no requests. */
  @Override
  public void countMessage() {}

  int getBusyPercent() {
    return (int) (100 * busyShare);
  }

  /** The Standby's input is too uneven for the trials, and no write waits for it. */
  boolean isBatching() {
    return switch (urgency) {
      case BACKGROUND -> busyShare >= MIN_BUSY_SHARE / 2;
      case NORMAL -> intervalNanos > 0;
      case CRITICAL -> false;
    };
  }

  void setNeighborCount(int count) {
    neighborCount = count;
  }

  Urgency getUrgency() {
    return urgency;
  }

  void setUrgency(Urgency next) {
    urgency = next;
    intervalNanos = computeIntervalNanos();
  }

  /** Returns, on any thread, the time between two rounds of the {@link Inbox}, or 0. */
  long getIntervalNanos() {
    return intervalNanos;
  }

  private long computeIntervalNanos() {
    return trials.isPacing()
        ? Math.max(computeInputIntervalNanos(), computeBusyIntervalNanos())
        : 0;
  }

  private long computeInputIntervalNanos() {
    double weight = 2 * messageRate / FREQUENT_MESSAGES_PER_SECOND - 1;
    return (long) (Math.max(0, Math.min(1, weight)) * FREQUENT_INPUT_INTERVAL_NANOS);
  }

  private long computeBusyIntervalNanos() {
    if (busyShare < MIN_BUSY_SHARE) {
      return 0;
    }
    return Math.max(
        (long)
            Math.min(
                Math.pow(Math.min(1, busyShare / MAX_BUSY_SHARE), 3) * MAX_INTERVAL_NANOS,
                1e9
                    * FULL_ROUND_MESSAGES_PER_SERVER
                    * (neighborCount + 1)
                    / Math.max(1, messageRate)),
        urgency == Urgency.CRITICAL ? MIN_CRITICAL_INTERVAL_NANOS : computeNeighborIntervalNanos());
  }

  private long computeNeighborIntervalNanos() {
    double weight = (busyShare - MIN_BUSY_SHARE) / (FULL_NEIGHBOR_BUSY_SHARE - MIN_BUSY_SHARE);
    return (long)
        (Math.min(1, weight)
            * Math.min(neighborCount * INTERVAL_NANOS_PER_NEIGHBOR, MAX_INTERVAL_NANOS));
  }

  /** The loop sleeps only when it would wait for its sockets, and delays no timer. */
  @Override
  public long startIteration(long nowNanos, long busyNanos, long maxIdleNanos) {
    windowBusyNanos += busyNanos;
    cycleBusyNanos += busyNanos;
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= PacingTrials.WINDOW_NANOS) {
      double inputRate = windowInputBytes.getAndSet(0) * 1e9 / windowNanos;
      // A role change moves the input, whatever the interval.
      if (urgency != Urgency.CRITICAL) {
        trials.recordWindow(inputRate);
      }
      busyShare += ((double) windowBusyNanos / windowNanos - busyShare) / SMOOTHING_WINDOW_COUNT;
      messageRate +=
          (windowMessageCount.getAndSet(0) * 1e9 / windowNanos - messageRate)
              / SMOOTHING_WINDOW_COUNT;
      intervalNanos = computeIntervalNanos();
      windowBusyNanos = 0;
      windowStartNanos = nowNanos;
    }
    if (waiting) {
      meanWaitNanos +=
          (nowNanos - waitStartNanos - busyNanos - meanWaitNanos) / SMOOTHING_WAIT_COUNT;
    }
    waiting = maxIdleNanos > 0;
    if (!waiting) {
      return 0;
    }
    long sleepNanos = Math.min(maxIdleNanos, computeSleepNanos());
    cycleBusyNanos = 0;
    waitStartNanos = nowNanos + sleepNanos;
    return sleepNanos;
  }

  /** A sleep after which the loop still has to wait only adds a wake-up. */
  private long computeSleepNanos() {
    long sleepNanos = getCycleNanos() - cycleBusyNanos;
    return sleepNanos < MIN_SLEEP_NANOS || meanWaitNanos > getCycleNanos() / 2.0 ? 0 : sleepNanos;
  }

  private long getCycleNanos() {
    return switch (urgency) {
      case BACKGROUND -> isBatching() ? BACKGROUND_CYCLE_NANOS : 0;
      case NORMAL -> getIntervalNanos() / CYCLES_PER_INTERVAL;
      case CRITICAL -> 0;
    };
  }
}
