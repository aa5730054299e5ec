package io.batondb.core.partition.admission;

import java.time.Duration;

/**
 * Makes the loads and inbound links of one partition yield to applications. See
 * journal/switchover-wait.md and journal/owner-thread.md.
 */
final class BulkThrottle {
  /**
   * Bounds the bulk rows in front of an application's write, as when a load works off a backlog.
   */
  private static final long MAX_SHARED_PENDING_BYTES = 1 << 20;

  private static final long SHARING_NANOS = Duration.ofMillis(100).toNanos();
  private static final long PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private long sharedUntilNanos = Long.MIN_VALUE;
  private long pausedUntilNanos = Long.MIN_VALUE;

  void recordAppWrite(long nowNanos) {
    sharedUntilNanos = nowNanos + SHARING_NANOS;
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
  boolean mustWait(long nowNanos, long pendingBytes, boolean flushBacklogged) {
    return nowNanos < pausedUntilNanos
        || (nowNanos < sharedUntilNanos
            && (flushBacklogged || pendingBytes > MAX_SHARED_PENDING_BYTES));
  }
}
