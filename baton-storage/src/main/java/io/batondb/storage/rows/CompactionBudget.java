package io.batondb.storage.rows;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps compactions from taking the free space that writes need, and the bandwidth that the
 * write-ahead log needs. Thread-safe. See journal/space-amplification.md.
 */
final class CompactionBudget {
  // In units of the reserve, below which the server refuses writes.
  private static final double ADMISSION_FLOOR = 2;
  private static final double ABORT_FLOOR = 1.5;

  /** Small compactions go on down to this floor, because they free space and bound the runs. */
  private static final double SMALL_COMPACTION_FLOOR = 0.5;

  private static final double SMALL_COMPACTION_SIZE = 0.125;

  private final LongSupplier getFreeBytes;
  private final long reserveBytes;
  private volatile long measuredFreeBytes;
  private volatile long bytesPerSecond = CompactionPacer.MIN_BYTES_PER_SECOND;
  private long nextWriteNanos = System.nanoTime();

  /** Other writers have taken the space of a compaction. */
  static final class NoSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    NoSpaceException(long freeBytes, long outputBytes) {
      super("freeBytes=%d is too little for outputBytes=%d".formatted(freeBytes, outputBytes));
    }
  }

  CompactionBudget(LongSupplier getFreeBytes, long reserveBytes) {
    this.getFreeBytes = getFreeBytes;
    this.reserveBytes = reserveBytes;
    measureFreeBytes();
  }

  /** It is synchronized so that an older measurement never replaces a newer one. */
  synchronized void measureFreeBytes() {
    measuredFreeBytes = getFreeBytes.getAsLong();
  }

  /** Returns the last measurement, without blocking. */
  long getMeasuredFreeBytes() {
    return measuredFreeBytes;
  }

  /** Returns how much all running compactions together may write. */
  long getBudgetBytes() {
    long freeBytes = measuredFreeBytes;
    double smallBytes =
        Math.clamp(
            freeBytes - SMALL_COMPACTION_FLOOR * reserveBytes,
            0,
            SMALL_COMPACTION_SIZE * reserveBytes);
    return (long) Math.max(freeBytes - ADMISSION_FLOOR * reserveBytes, smallBytes);
  }

  void setRate(long nextBytesPerSecond) {
    bytesPerSecond = nextBytesPerSecond;
  }

  /** Returns the throttle of a compaction. It aborts that if other writers take its space. */
  RunFileWriter.Throttle createThrottle(long outputBytes) {
    double floor =
        outputBytes <= SMALL_COMPACTION_SIZE * reserveBytes ? SMALL_COMPACTION_FLOOR : ABORT_FLOOR;
    return byteCount -> {
      if (measuredFreeBytes < floor * reserveBytes) {
        throw new NoSpaceException(measuredFreeBytes, outputBytes);
      }
      sleepUntil(reserveWriteTime(byteCount));
    };
  }

  private synchronized long reserveWriteTime(int byteCount) {
    long nowNanos = System.nanoTime();
    long startNanos = nextWriteNanos - nowNanos > 0 ? nextWriteNanos : nowNanos;
    nextWriteNanos = startNanos + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return startNanos;
  }

  private static void sleepUntil(long deadlineNanos) throws IOException {
    try {
      TimeUnit.NANOSECONDS.sleep(deadlineNanos - System.nanoTime());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while a compaction was paced");
    }
  }
}
