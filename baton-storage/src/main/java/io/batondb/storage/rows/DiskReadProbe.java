package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Detects whether look-ups wait for the disk, from the bytes that the kernel has read for their
 * threads. Elapsed time is unsuitable: it also grows when the processors are saturated, and more
 * threads then do harm. Thread-safe.
 */
final class DiskReadProbe {
  /** Each thread reads its counter after this many look-ups. */
  static final int SAMPLE_READS = 256;

  /** One block from the disk in about 12 look-ups. */
  static final int MIN_DISK_BYTES_PER_READ = 512;

  private static final Path COUNTERS = Path.of("/proc/thread-self/io");
  private static final String COUNTER_LABEL = "read_bytes: ";

  private final LongSupplier threadDiskBytes;

  @SuppressWarnings("ThreadLocalUsage") // The threads end with the store.
  private final ThreadLocal<Sample> samples = ThreadLocal.withInitial(Sample::new);

  private volatile boolean diskBound;

  private static final class Sample {
    long startBytes;
    long readCount;
  }

  DiskReadProbe(LongSupplier threadDiskBytes) {
    this.threadDiskBytes = threadDiskBytes;
  }

  /**
   * Returns the bytes that this thread has read from a disk, or 0 if the counter is unavailable.
   */
  static long readThreadDiskBytes() {
    try {
      return Files.readAllLines(COUNTERS).stream()
          .filter(line -> line.startsWith(COUNTER_LABEL))
          .mapToLong(line -> Long.parseLong(line.substring(COUNTER_LABEL.length())))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  /** Records that the calling thread has completed {@code readCount} look-ups. */
  void recordReads(int readCount) {
    Sample sample = samples.get();
    sample.readCount += readCount;
    if (sample.readCount >= SAMPLE_READS) {
      long totalBytes = threadDiskBytes.getAsLong();
      diskBound = totalBytes - sample.startBytes >= sample.readCount * MIN_DISK_BYTES_PER_READ;
      sample.startBytes = totalBytes;
      sample.readCount = 0;
    }
  }

  /** Returns the result of the latest sample of any thread. */
  boolean isDiskBound() {
    return diskBound;
  }
}
