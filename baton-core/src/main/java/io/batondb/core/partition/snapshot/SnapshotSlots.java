package io.batondb.core.partition.snapshot;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.timing.StageMetrics;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the snapshots that a server sends at a time, and their bytes per second. A snapshot that
 * is fast ends while the log still reaches back to it, and needs no successor.
 */
public final class SnapshotSlots {
  private static final int SLOTS_PER_KIND = 2;

  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** The sessions that have yet to send their last page. */
  private final Set<SnapshotSession> sessions = new HashSet<>();

  private final CopyThrottle throttle = new CopyThrottle();
  private final InterruptedImports interruptedImports;
  private @Nullable Long adjustedAtNanos;

  public SnapshotSlots(ShardContext context) {
    interruptedImports = new InterruptedImports(context);
  }

  InterruptedImports getInterruptedImports() {
    return interruptedImports;
  }

  /** A stalled session counts only against its own receiver, so that it delays no other one. */
  boolean hasFreeSlot(boolean remote, int serverId) {
    return sessions.stream()
            .filter(session ->
                session.getServerId() == serverId
                    || (session.isRemote() == remote
                        && session.getIdleMillis() < STALL_TIMEOUT_MILLIS))
            .count()
        < SLOTS_PER_KIND;
  }

  void acquire(SnapshotSession session) {
    sessions.add(session);
  }

  void release(SnapshotSession session) {
    sessions.remove(session);
  }

  CopyThrottle getThrottle() {
    return throttle;
  }

  /** Runs on every tick of every replica. No application waits for the log of a Standby. */
  void adjustThrottleIfDue(ShardContext context) {
    long nowNanos = context.getNanoTime();
    if (adjustedAtNanos == null) {
      adjustedAtNanos = nowNanos;
    } else if (nowNanos - adjustedAtNanos >= CopyThrottle.INTERVAL_NANOS) {
      StageMetrics metrics = context.stageMetrics();
      double syncNanos = metrics.getSyncWindow().takeLatencyNanos();
      throttle.adjustLimit(
          nowNanos - adjustedAtNanos,
          metrics.getWriteWindow().takeLatencyNanos(),
          context.getRole().isOwner() ? syncNanos : Double.NaN,
          metrics.getLookupWindow().takeLatencyNanos());
      adjustedAtNanos = nowNanos;
    }
  }
}
