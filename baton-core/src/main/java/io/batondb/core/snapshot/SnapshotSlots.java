package io.batondb.core.snapshot;

/**
 * Limits the snapshots that a server sends at a time. Few and fast is what converges: a snapshot is
 * of use only if the log still reaches back to it when it ends.
 */
public final class SnapshotSlots {
  private static final int SLOTS_PER_KIND = 2;

  /**
   * Indexed by whether the receiver is in the other cluster, so that a slow link delays no repair
   * inside the cluster.
   */
  private final int[] usedCounts = new int[2];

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
}
