package io.batondb.core.partition.shard;

import io.batondb.core.common.TimeSource;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;

/**
 * Remembers a stream time that was ahead of the agreed time. A stream's time never falls by itself,
 * so all records up to that time get it, and it tells nothing about the age of the last one.
 */
final class FutureTimeMark {
  private final ShardContext context;
  private final AppliedLog log;
  private long markedTimeMillis = Long.MIN_VALUE;

  FutureTimeMark(ShardContext context, AppliedLog log) {
    this.context = context;
    this.log = log;
  }

  void updateMark() {
    if (isAhead()) {
      markedTimeMillis = log.getHead().timeMillis();
    }
  }

  /** Returns whether the time of the last record is or was ahead of the agreed time. */
  boolean isMarked() {
    return isAhead() || log.getHead().timeMillis() == markedTimeMillis;
  }

  /** Returns whether the time of the last record looks right, although it once was ahead. */
  boolean isMisleading() {
    return log.getHead().timeMillis() == markedTimeMillis && !isAhead();
  }

  private boolean isAhead() {
    return context.clock().isSynchronized()
        && log.getHead().timeMillis() - context.getTimeMillis() > TimeSource.MAX_SKEW_MICROS / 1000;
  }
}
