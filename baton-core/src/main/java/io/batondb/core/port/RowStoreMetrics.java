package io.batondb.core.port;

/**
 * The sizes of everything in a {@link RowStore} that grows with tables, time or load.
 *
 * @param bufferedBytes the heap of the rows that are not in files yet
 * @param segmentCount the number of tables, summed over all keyspaces
 * @param trackedKeyCount the partition keys whose runs of tombstones are cached
 * @param checkpointCount the checkpoints completed since the store was opened
 */
public record RowStoreMetrics(
    long bufferedBytes, int segmentCount, int trackedKeyCount, long checkpointCount, Disk disk) {
  /**
   * The row files.
   *
   * @param garbageBytes an estimate of the overwritten and deleted part of {@code sizeBytes}
   * @param compactionBudgetBytes the free space that compactions may use
   * @param maxWindowRunCount the most runs in one expiry window of one table and keyspace
   * @param viewCount the states of the files that reads and snapshots retain
   */
  public record Disk(
      long sizeBytes,
      long garbageBytes,
      long compactionBudgetBytes,
      int runCount,
      int maxWindowRunCount,
      int viewCount) {
    public static final Disk NONE = new Disk(0, 0, 0, 0, 0, 0);
  }
}
