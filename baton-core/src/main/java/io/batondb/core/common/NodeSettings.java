package io.batondb.core.common;

import io.batondb.raft.RaftSettings;
import java.time.Duration;

/**
 * The sizes and intervals of a server's state machine.
 *
 * @param checkpointInterval the longest time between two checkpoints of the row store, after which
 *     the log can be truncated
 * @param cacheBytes the memory for recent log entries, over all partitions
 * @param shipInterval the time for which committed rows wait to form a batch for the other cluster;
 *     up to five times as long on a busy server
 * @param maxPushBytes the size at which a batch for the other cluster is cut
 * @param streamWindowBytes how much of a partition's stream may be sent and not yet applied by the
 *     other cluster
 * @param logBudgetBytes the most log that is kept for others; never more than half of the space
 *     that is left for it
 * @param diskReserveBytes the free space below which writes are refused, and only role records are
 *     appended
 * @param rebuildDelay how long a server must have been dead before its replicas are rebuilt
 *     elsewhere
 * @param tombstoneGrace how far the horizon trails the clock and every inbound link
 * @param snapshotBytesPerSecond the most bytes of runs that a server sends to each cluster
 */
public record NodeSettings(
    RaftSettings raft,
    Duration checkpointInterval,
    long cacheBytes,
    Duration shipInterval,
    int maxPushBytes,
    long streamWindowBytes,
    long logBudgetBytes,
    long diskReserveBytes,
    Duration rebuildDelay,
    Duration tombstoneGrace,
    long snapshotBytesPerSecond,
    CursorSettings cursors) {
  public static final NodeSettings DEFAULT = forHeap(1L << 30);

  public static NodeSettings forHeap(long heapBytes) {
    return new NodeSettings(
        RaftSettings.DEFAULT,
        Duration.ofSeconds(30),
        heapBytes / 8,
        Duration.ofMillis(20),
        256 << 10,
        8 << 20,
        Long.MAX_VALUE,
        512 << 20,
        Duration.ofMinutes(10),
        Duration.ofDays(7),
        512 << 20,
        CursorSettings.forHeap(heapBytes));
  }

  /** Returns the size of the pages in which a partition's state is transferred. */
  public int getStatePageBytes() {
    return 8 * maxPushBytes;
  }

  public NodeSettings withCursors(CursorSettings next) {
    return withLimits(
        logBudgetBytes,
        diskReserveBytes,
        rebuildDelay,
        tombstoneGrace,
        snapshotBytesPerSecond,
        next);
  }

  /** Returns the size of the pages in which a snapshot's runs are transferred. */
  public int getSnapshotPageBytes() {
    return maxPushBytes;
  }

  /** From this many rows on, a new replica takes a snapshot although the log is complete. */
  public int getMaxReplayedRowCount() {
    return maxPushBytes / 16;
  }

  public NodeSettings withDiskLimits(long budgetBytes, long reserveBytes) {
    return withLimits(
        budgetBytes, reserveBytes, rebuildDelay, tombstoneGrace, snapshotBytesPerSecond, cursors);
  }

  public NodeSettings withRebuildDelay(Duration delay) {
    return withLimits(
        logBudgetBytes, diskReserveBytes, delay, tombstoneGrace, snapshotBytesPerSecond, cursors);
  }

  public NodeSettings withTombstoneGrace(Duration grace) {
    return withLimits(
        logBudgetBytes, diskReserveBytes, rebuildDelay, grace, snapshotBytesPerSecond, cursors);
  }

  public NodeSettings withSnapshotRate(long bytesPerSecond) {
    return withLimits(
        logBudgetBytes, diskReserveBytes, rebuildDelay, tombstoneGrace, bytesPerSecond, cursors);
  }

  private NodeSettings withLimits(
      long budgetBytes,
      long reserveBytes,
      Duration delay,
      Duration grace,
      long bytesPerSecond,
      CursorSettings cursorSettings) {
    return new NodeSettings(
        raft,
        checkpointInterval,
        cacheBytes,
        shipInterval,
        maxPushBytes,
        streamWindowBytes,
        budgetBytes,
        reserveBytes,
        delay,
        grace,
        bytesPerSecond,
        cursorSettings);
  }
}
