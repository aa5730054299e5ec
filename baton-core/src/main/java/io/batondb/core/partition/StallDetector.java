package io.batondb.core.partition;

/**
 * Detects a log whose entries are not being applied, whether the disk, the codec pool or the row
 * store is the cause. It counts ticks, so that a pause of the process is not a stall.
 */
final class StallDetector {
  /** 3 s. */
  private static final int STALL_TICK_COUNT = 60;

  private long lastAppliedIndex;
  private long waitingTickCount;

  void recordTick(long appliedIndex, boolean hasPendingEntries) {
    boolean waiting = appliedIndex == lastAppliedIndex && hasPendingEntries;
    waitingTickCount = waiting ? waitingTickCount + 1 : 0;
    lastAppliedIndex = appliedIndex;
  }

  boolean isStalled() {
    return waitingTickCount >= STALL_TICK_COUNT;
  }
}
