package io.batondb.core.partition.shard;

import io.batondb.core.common.TimeSource;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.partition.stream.StreamHead;

/**
 * Remembers a stream time that was ahead of the agreed time. A stream's time never falls by itself,
 * so all records up to that time get it, and it tells nothing about the age of the last one. A
 * replica that lags never sees such a time ahead, so the other cluster reports it too.
 */
final class FutureTimeMark {
  private final ShardContext context;
  private final AppliedLog log;
  private final RemoteLeader remote;
  private long markedTimeMillis = Long.MIN_VALUE;

  /** The agreed time minus the monotonic time, when it was last confirmed. */
  private long confirmedOffsetMillis = Long.MIN_VALUE;

  FutureTimeMark(ShardContext context, AppliedLog log, RemoteLeader remote) {
    this.remote = remote;
    this.context = context;
    this.log = log;
  }

  void updateMark() {
    boolean steppedBack = false;
    if (context.clock().isConfirmed()) {
      long offsetMillis = context.getTimeMillis() - context.getMonotonicMillis();
      steppedBack = offsetMillis + TimeSource.MAX_SKEW_MICROS / 1000 < confirmedOffsetMillis;
      confirmedOffsetMillis = offsetMillis;
    }
    if (steppedBack || isAhead()) {
      markedTimeMillis = log.getHead().timeMillis();
      remote.setOwnFuturePoint(log.getHead().getPoint());
    }
  }

  /** Returns whether the time of the last record is or was ahead of the agreed time. */
  boolean isMarked() {
    return isAhead() || wasAhead();
  }

  /** Returns whether the time of the last record looks right, although it once was ahead. */
  boolean isMisleading() {
    return wasAhead() && !isAhead();
  }

  private boolean wasAhead() {
    StreamHead head = log.getHead();
    return head.timeMillis() == markedTimeMillis
        || (head.position() > 0
            && remote.getReportedFuturePoint().isAfter(head.role().epoch(), head.position() - 1));
  }

  private boolean isAhead() {
    return context.clock().isSynchronized()
        && log.getHead().timeMillis() - context.getTimeMillis() > TimeSource.MAX_SKEW_MICROS / 1000;
  }
}
