package io.batondb.core.partition.admission;

import io.batondb.protocol.message.ProducerId;
import java.time.Duration;

/**
 * Makes the loads and inbound links of one partition yield to applications, down to a minimum
 * share. See journal/switchover-wait.md and journal/owner-thread.md.
 */
final class BulkThrottle {
  /**
   * Bounds the bulk rows in front of an application's write, as when a load works off a backlog.
   */
  private static final long MAX_SHARED_PENDING_BYTES = 1 << 20;

  private static final long SHARING_NANOS = Duration.ofMillis(100).toNanos();
  private static final long PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  /** Loads, and links too, may write one byte for this many of applications without yielding. */
  private static final int APP_BYTES_PER_RESERVED_BYTE = 10;

  /** Lets a producer that has backed off use the share that it has missed. */
  private static final long MAX_CREDIT = MAX_SHARED_PENDING_BYTES * APP_BYTES_PER_RESERVED_BYTE;

  /** By {@link ProducerId.Kind}, the part of {@link #appBytes} whose share has been used. */
  private final long[] usedAppBytes = new long[ProducerId.Kind.values().length];

  private long appBytes;
  private long sharedUntilNanos = Long.MIN_VALUE;
  private long pausedUntilNanos = Long.MIN_VALUE;

  void recordAppWrite(long nowNanos, int byteCount) {
    sharedUntilNanos = nowNanos + SHARING_NANOS;
    appBytes += byteCount;
  }

  /** Rows beyond the share leave a debt of at most their own batch. */
  void recordBulkWrite(ProducerId.Kind kind, int byteCount) {
    usedAppBytes[kind.ordinal()] =
        Math.clamp(usedAppBytes[kind.ordinal()], appBytes - MAX_CREDIT, appBytes)
            + (long) byteCount * APP_BYTES_PER_RESERVED_BYTE;
  }

  /** Returns whether {@code kind} is a load or link that has used its minimum share. */
  boolean mustYield(ProducerId.Kind kind) {
    return kind.isBulk() && usedAppBytes[kind.ordinal()] >= appBytes;
  }

  /** Records that writes which waited for a promotion or an election are still to be admitted. */
  void recordBacklog(long nowNanos) {
    pausedUntilNanos = nowNanos + PAUSE_NANOS;
  }

  /**
   * Returns whether a batch of a load or link must wait.
   *
   * @param pendingBytes the partition's bytes that are appended and not yet applied
   * @param flushBacklogged whether the server's flushes are behind
   */
  boolean mustWait(
      ProducerId.Kind kind, long nowNanos, long pendingBytes, boolean flushBacklogged) {
    return nowNanos < pausedUntilNanos
        || (nowNanos < sharedUntilNanos
            && mustYield(kind)
            && (flushBacklogged || pendingBytes > MAX_SHARED_PENDING_BYTES));
  }
}
