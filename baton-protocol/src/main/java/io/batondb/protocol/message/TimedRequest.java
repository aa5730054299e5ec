package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import java.util.concurrent.TimeUnit;

/**
 * A request that says for how long its sender waits. The time is relative, so it needs no shared
 * clock. Each hop subtracts its own delay, and not that of the network, so a server never gives up
 * before the sender does.
 */
public interface TimedRequest extends Message {
  int NO_TIMEOUT = 0;

  /** Returns the sender's remaining wait at the time of sending, or {@link #NO_TIMEOUT}. */
  int timeoutMillis();

  TimedRequest withTimeoutMillis(int newTimeoutMillis);

  /** Returns whether the sender has given up, {@code elapsedNanos} after the request's arrival. */
  default boolean isExpiredAfter(long elapsedNanos) {
    return timeoutMillis() != NO_TIMEOUT
        && elapsedNanos >= TimeUnit.MILLISECONDS.toNanos(timeoutMillis());
  }

  /**
   * Returns the timeout for a request that is sent at {@code nowNanos}. It is rounded up, and is
   * {@link #NO_TIMEOUT} if {@code deadlineNanos} is too far ahead for the field.
   */
  static int computeTimeoutMillis(long deadlineNanos, long nowNanos) {
    long remainingMillis =
        TimeUnit.NANOSECONDS.toMillis(deadlineNanos) - TimeUnit.NANOSECONDS.toMillis(nowNanos) + 1;
    return remainingMillis > Integer.MAX_VALUE ? NO_TIMEOUT : (int) Math.max(1, remainingMillis);
  }
}
