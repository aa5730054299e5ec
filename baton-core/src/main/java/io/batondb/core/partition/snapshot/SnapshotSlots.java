package io.batondb.core.partition.snapshot;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Limits the snapshots that a server sends at a time, and their bytes per second. A snapshot that
 * is fast ends while the log still reaches back to it, and needs no successor.
 */
public final class SnapshotSlots {
  private static final int SLOTS_PER_KIND = 2;

  /**
   * Indexed by whether the receiver is in the other cluster, so that a slow link delays no repair
   * inside the cluster.
   */
  private final int[] usedCounts = new int[2];

  /**
   * When the pages that have been reserved so far fit the rate. Indexed like {@link #usedCounts}.
   */
  private final long[] availableAtNanos = {Long.MIN_VALUE, Long.MIN_VALUE};

  boolean tryAcquire(boolean remote) {
    if (usedCounts[remote ? 1 : 0] == SLOTS_PER_KIND) {
      return false;
    }
    usedCounts[remote ? 1 : 0]++;
    return true;
  }

  void release(boolean remote) {
    usedCounts[remote ? 1 : 0]--;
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
