package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's loads and links out of a switchover, and limits the rate at which they work off
 * its backlog. At full speed they would delay applications for longer than the pause has. See
 * journal/bulk-ramp.md.
 */
final class BulkRamp {
  /** The new leaders refuse loads and links for about this time. */
  private static final long START_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * The leaders refuse every write during a switchover. One is still sent at this interval, because
   * its response brings a role record whose push has failed.
   */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  // The limit, as a multiple of the usual rate, doubles each second from the first to the second.
  private static final double START_RATE_FACTOR = 0.5;
  private static final double CATCH_UP_RATE_FACTOR = 1.5;

  private static final double START_DOUBLING_NANOS = (double) Duration.ofSeconds(1).toNanos();
  private static final double MIN_BYTES_PER_SECOND = 2 << 20;

  /** A backlog that outlasts this time doubles the limit in each further such period. */
  private static final double DOUBLING_NANOS = (double) Duration.ofSeconds(8).toNanos();

  private static final long MAX_RAMP_NANOS = Duration.ofSeconds(40).toNanos();

  /** The backlog is gone once no write has waited for this time. */
  private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The writes of this time may be sent together. */
  private static final long BURST_NANOS = Duration.ofMillis(20).toNanos();

  /** The usual rate is that of the current period and the one before. */
  private static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_MEASURED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  private enum State {
    /** No limit applies, and the writes show the usual rate. */
    MEASURING,
    /** Only probes are sent. */
    SWITCHING_OVER,
    LIMITING
  }

  private final Scheduler scheduler;
  private final Set<Operation> waiters = new LinkedHashSet<>();
  private State state = State.MEASURING;
  private double usualBytesPerSecond;

  private long measuredBytes;
  private long measureStartNanos;
  private long periodBytes;
  private long periodStartNanos;

  private long rampStartNanos;
  private long lastWaitNanos;

  /** When the writes so far would have ended at the limit. */
  private long sendEndNanos;

  private boolean resumeScheduled;
  private boolean resuming;

  BulkRamp(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Must get every role record before any write is sent because of it. */
  void followRoles(RoleRecord roles) {
    setSwitchingOver(roles.hasTransition(Transition.Kind.SWITCHOVER));
  }

  void setSwitchingOver(boolean switchingOver) {
    long nowNanos = scheduler.getNanoTime();
    if (switchingOver) {
      if (measuredBytes > 0 && nowNanos - measureStartNanos >= MIN_MEASURED_NANOS) {
        usualBytesPerSecond = measuredBytes * 1e9 / (nowNanos - measureStartNanos);
      }
      measuredBytes = 0;
      if (state != State.SWITCHING_OVER) {
        state = State.SWITCHING_OVER;
        sendEndNanos = nowNanos + BURST_NANOS + PROBE_INTERVAL_NANOS;
      }
    } else if (state == State.SWITCHING_OVER) {
      state = State.LIMITING;
      rampStartNanos = nowNanos + START_DELAY_NANOS;
      lastWaitNanos = rampStartNanos;
      sendEndNanos = rampStartNanos + BURST_NANOS;
    }
  }

  /** Returns what a leader would answer to the writes that wait here, or null. */
  @Nullable Failure findRefusal() {
    return state == State.SWITCHING_OVER
        ? new Failure(ErrorCode.OVERLOADED, "loads and inbound links wait during a switchover")
        : null;
  }

  /**
   * Returns whether a write with {@code rowBytes} may be sent now. Otherwise it calls {@link
   * Operation#onCredit} later, in the order of the refusals.
   */
  boolean tryAcquire(Operation sender, int rowBytes) {
    long nowNanos = scheduler.getNanoTime();
    long byteCount = (long) rowBytes + REQUEST_OVERHEAD_BYTES;
    if (state == State.LIMITING
        && ((waiters.isEmpty() && nowNanos - lastWaitNanos > IDLE_NANOS)
            || nowNanos - rampStartNanos > MAX_RAMP_NANOS)) {
      state = State.MEASURING;
    }
    if (state == State.MEASURING) {
      measureBytes(byteCount, nowNanos);
    } else if (!hasCredit(nowNanos) || !(resuming || waiters.isEmpty())) {
      lastWaitNanos = Math.max(lastWaitNanos, nowNanos);
      waiters.add(sender);
      scheduleResume(nowNanos);
      return false;
    } else if (state == State.SWITCHING_OVER) {
      sendEndNanos = nowNanos + BURST_NANOS + PROBE_INTERVAL_NANOS;
    } else {
      sendEndNanos =
          Math.max(sendEndNanos, nowNanos) + (long) (byteCount * 1e9 / computeLimit(nowNanos));
    }
    return true;
  }

  private void measureBytes(long byteCount, long nowNanos) {
    if (measuredBytes == 0) {
      periodBytes = 0;
      periodStartNanos = nowNanos;
      measureStartNanos = nowNanos;
    } else if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      measuredBytes = periodBytes;
      measureStartNanos = periodStartNanos;
      periodBytes = 0;
      periodStartNanos = nowNanos;
    }
    measuredBytes += byteCount;
    periodBytes += byteCount;
  }

  private double computeLimit(long nowNanos) {
    long elapsedNanos = nowNanos - rampStartNanos;
    double factor =
        Math.min(
            START_RATE_FACTOR * StrictMath.pow(2, elapsedNanos / START_DOUBLING_NANOS),
            CATCH_UP_RATE_FACTOR);
    return Math.max(MIN_BYTES_PER_SECOND, factor * usualBytesPerSecond)
        * StrictMath.pow(2, Math.max(0, elapsedNanos / DOUBLING_NANOS - 1));
  }

  private boolean hasCredit(long nowNanos) {
    return state == State.MEASURING || sendEndNanos <= nowNanos + BURST_NANOS;
  }

  private void scheduleResume(long nowNanos) {
    if (!resumeScheduled) {
      resumeScheduled = true;
      scheduler.schedule(
          Duration.ofNanos(Math.max(0, sendEndNanos - BURST_NANOS / 2 - nowNanos)),
          this::resumeWaiters);
    }
  }

  private void resumeWaiters() {
    resuming = true;
    while (!waiters.isEmpty() && hasCredit(scheduler.getNanoTime())) {
      lastWaitNanos = scheduler.getNanoTime();
      Iterator<Operation> iterator = waiters.iterator();
      Operation sender = iterator.next();
      iterator.remove();
      sender.onCredit();
    }
    resuming = false;
    resumeScheduled = false;
    if (!waiters.isEmpty()) {
      scheduleResume(scheduler.getNanoTime());
    }
  }
}
