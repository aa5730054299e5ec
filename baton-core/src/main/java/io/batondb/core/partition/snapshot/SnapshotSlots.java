package io.batondb.core.partition.snapshot;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits the snapshots that a server sends at a time, and their bytes per second. A snapshot that
 * is fast ends while the log still reaches back to it, and needs no successor.
 */
public final class SnapshotSlots {
  private static final int SLOTS_PER_KIND = 2;

  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** The sessions that have yet to send their last page. */
  private final Set<SnapshotSession> sessions = new HashSet<>();

  /**
   * When the pages that have been reserved so far fit the rate. Indexed by whether the receiver is
   * in the other cluster, so that a slow link delays no repair inside the cluster.
   */
  private final long[] availableAtNanos = {Long.MIN_VALUE, Long.MIN_VALUE};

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

  /**
   * Reserves {@code byteCount} of the rate, and returns how long the page must wait. An idle period
   * earns no credit, so the rate is never exceeded by more than one page.
   */
  Duration reservePage(boolean remote, int byteCount, long bytesPerSecond, long nowNanos) {
    int kind = remote ? 1 : 0;
    long sendAtNanos = Math.max(nowNanos, availableAtNanos[kind]);
    availableAtNanos[kind] = sendAtNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return Duration.ofNanos(sendAtNanos - nowNanos);
  }
}
