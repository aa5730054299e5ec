package io.batondb.storage.rows;

import java.util.HashSet;
import java.util.Set;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileManager;

/**
 * Measures the space that RocksDB counts as reserved while no compaction runs. It never releases
 * the reservation of an automatic compaction that it passes to the thread of the last level.
 * Thread-safe. See journal/compaction-reservations-leak.md.
 */
final class ReservationLeak extends AbstractEventListener {
  /** Stands for the running one of the {@link ManualCompactions}, which may cause no event. */
  static final int MANUAL_JOB_ID = -1;

  private static final long HIGHEST_BIT = 1L << 61;

  private final SstFileManager fileManager;
  private final Set<Integer> runningJobIds = new HashSet<>();
  private long lastReservedBytes;
  private long leakedBytes;

  ReservationLeak(SstFileManager fileManager) {
    super(EnabledEventCallback.ON_COMPACTION_BEGIN, EnabledEventCallback.ON_COMPACTION_COMPLETED);
    this.fileManager = fileManager;
  }

  @Override
  public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
    addJob(job.jobId());
  }

  @Override
  public void onCompactionCompleted(RocksDB database, CompactionJobInfo job) {
    removeJob(job.jobId());
  }

  /** Waits for a measurement, whose low limits would fail the job's output. */
  synchronized void addJob(int jobId) {
    runningJobIds.add(jobId);
  }

  synchronized void removeJob(int jobId) {
    runningJobIds.remove(jobId);
  }

  /** Sets the file manager's limit to {@code byteCount} above its files and the leak. */
  synchronized void setLimit(long byteCount) {
    fileManager.setMaxAllowedSpaceUsage(fileManager.getTotalSize() + leakedBytes + byteCount);
  }

  /** Measures the leak unless a compaction runs, and then calls {@link #setLimit}. */
  synchronized void measureAndSetLimit(long byteCount) {
    if (runningJobIds.isEmpty()) {
      long reservedBytes = measureReservedBytes();
      // One result may include a compaction that is about to begin.
      leakedBytes = Math.min(reservedBytes, lastReservedBytes);
      lastReservedBytes = reservedBytes;
    }
    setLimit(byteCount);
  }

  /** The file manager only tells whether a limit is reached, so this is a binary search. */
  private long measureReservedBytes() {
    long reservedBytes = 0;
    for (long bit = HIGHEST_BIT; bit > 0; bit >>= 1) {
      fileManager.setMaxAllowedSpaceUsage(fileManager.getTotalSize() + reservedBytes + bit);
      if (fileManager.isMaxAllowedSpaceReachedIncludingCompactions()) {
        reservedBytes += bit;
      }
    }
    return reservedBytes;
  }
}
