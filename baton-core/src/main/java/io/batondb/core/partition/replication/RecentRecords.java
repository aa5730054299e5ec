package io.batondb.core.partition.replication;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;

/**
 * The last 15 to 30 seconds of a Standby's log. It keeps them, so that an Active that has lost a
 * few records gets them back without a snapshot.
 */
public final class RecentRecords {
  private static final long INTERVAL_MILLIS = 15_000;

  private final ShardContext context;
  private final AppliedLog log;
  private long startPosition;
  private long nextStartPosition;
  private long advancedAtNanos;

  public RecentRecords(ShardContext context, AppliedLog log) {
    this.context = context;
    this.log = log;
    nextStartPosition = log.getHead().position();
    advancedAtNanos = context.getNanoTime();
  }

  /** Returns the position after which the log is kept. */
  public long advanceStart() {
    // A stream that has stopped may have forked, and its export then needs these records.
    boolean stopped =
        log.getHead().position() == nextStartPosition && !context.isDiskFull(log.getPartition());
    if (!stopped && context.getElapsedMillis(advancedAtNanos) >= INTERVAL_MILLIS) {
      startPosition = nextStartPosition;
      nextStartPosition = log.getHead().position();
      advancedAtNanos = context.getNanoTime();
    }
    return context.getRole().isOwner() ? Long.MAX_VALUE : startPosition;
  }
}
