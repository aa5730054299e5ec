package io.batondb.storage.rows;

import java.util.function.LongSupplier;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileManager;

/**
 * Keeps compactions from taking the free space that writes need. A compaction starts only if its
 * output fits beside that of the running ones, and is aborted if other writers take that space
 * meanwhile. Thread-safe. See journal/space-amplification.md.
 */
final class CompactionSpace {
  /**
   * RocksDB refuses a compaction that comes within this margin of its limit, but stops all writes
   * at the limit itself. The margin is added to the limit, so only the former can happen.
   */
  private static final long LIMIT_MARGIN_BYTES = 1L << 60;

  // In units of the reserve, below which the server refuses writes.
  private static final double ADMISSION_FLOOR = 2;
  private static final double ABORT_FLOOR = 1.5;

  /** Small compactions go on down to this floor, because they free space and merge the metadata. */
  private static final double SMALL_COMPACTION_FLOOR = 0.5;

  private static final double SMALL_COMPACTION_SIZE = 0.125;

  /** For the files that RocksDB writes with each flush. */
  private static final long FLUSH_OVERHEAD_BYTES = 1 << 20;

  private final ReservationLeak leak;
  private final LongSupplier getFreeBytes;
  private final long reserveBytes;
  private long garbageCreditBytes;
  private long budgetBytes;
  private volatile long measuredFreeBytes;

  /** The free space at the previous {@link #enforceBudget}. Only its thread uses this. */
  private long enforcedFreeBytes;

  CompactionSpace(
      SstFileManager fileManager,
      ReservationLeak leak,
      LongSupplier getFreeBytes,
      long reserveBytes) {
    this.leak = leak;
    this.getFreeBytes = getFreeBytes;
    this.reserveBytes = reserveBytes;
    fileManager.setCompactionBufferSize(LIMIT_MARGIN_BYTES);
    enforcedFreeBytes = updateBudget();
  }

  /** Returns how much all running compactions together may write. */
  synchronized long getBudgetBytes() {
    return budgetBytes;
  }

  /**
   * Declares that the next compaction will write {@code byteCount} less than it reads, which
   * RocksDB cannot know. The caller resets it to 0 afterwards.
   */
  synchronized void setGarbageCredit(long byteCount) {
    garbageCreditBytes = byteCount;
    updateBudget();
  }

  /**
   * Returns false if other files have taken the space for a flush of {@code memoryBytes}. A large
   * one is tried with less, since it may compress well.
   */
  boolean canFlush(long memoryBytes) {
    return getFreeBytes.getAsLong()
        >= FLUSH_OVERHEAD_BYTES + Math.min(memoryBytes, reserveBytes / 4);
  }

  /** Returns the result of the last {@link #updateBudget}, without blocking. */
  long getMeasuredFreeBytes() {
    return measuredFreeBytes;
  }

  /** Measures and returns the free space. */
  synchronized long updateBudget() {
    long freeBytes = getFreeBytes.getAsLong();
    measuredFreeBytes = freeBytes;
    double smallBytes =
        Math.clamp(
            freeBytes - SMALL_COMPACTION_FLOOR * reserveBytes,
            0,
            SMALL_COMPACTION_SIZE * reserveBytes);
    budgetBytes = (long) Math.max(freeBytes - ADMISSION_FLOOR * reserveBytes, smallBytes);
    leak.setLimit(getLimitBytes());
    return freeBytes;
  }

  private long getLimitBytes() {
    return budgetBytes + garbageCreditBytes + LIMIT_MARGIN_BYTES;
  }

  /**
   * Measures the free space. If that has fallen below a floor, it aborts the running compactions,
   * which deletes their output, and waits for them. One thread calls this at a fixed delay.
   */
  void enforceBudget(RocksDB database) {
    long previousBytes = enforcedFreeBytes;
    enforcedFreeBytes = updateBudget();
    synchronized (this) {
      leak.measureAndSetLimit(getLimitBytes());
    }
    if (hasCrossedFloor(previousBytes, ABORT_FLOOR)
        || hasCrossedFloor(previousBytes, SMALL_COMPACTION_FLOOR)) {
      database.abortAllCompactions();
      database.resumeAllCompactions();
    }
  }

  private boolean hasCrossedFloor(long previousBytes, double floor) {
    return previousBytes >= floor * reserveBytes && enforcedFreeBytes < floor * reserveBytes;
  }
}
