package io.batondb.storage.rows;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The memory and threads of a {@link LocalRowStore}.
 *
 * @param bufferBytes the size at which the write buffer is flushed. The store reports overload when
 *     it holds three times this much heap.
 * @param cacheBytes native memory for indexes and filters
 * @param readerThreadCount threads for reads of one partition key; scans get half as many more
 * @param diskReserveBytes the free space below which the server refuses writes, and which
 *     compactions leave alone
 * @param scrubInterval the shortest time between two passes of the {@link RunScrubber}
 * @param erasureDelay the time within which deleted, expired and dropped values leave the files
 */
public record RowStoreSettings(
    long bufferBytes,
    long cacheBytes,
    int readerThreadCount,
    int compactionThreadCount,
    long diskReserveBytes,
    Duration scrubInterval,
    Duration erasureDelay) {
  /** The system property with a server's part of the memory, if it shares its machine. */
  public static final String MEMORY_PROPERTY = "batondb.memoryBytes";

  /** The cache's share of the memory outside the heap. The rest is mainly for the page cache. */
  private static final double CACHE_SHARE = 0.4;

  private static final Duration DEFAULT_SCRUB_INTERVAL = Duration.ofHours(1);
  private static final Duration DEFAULT_ERASURE_DELAY = Duration.ofDays(7);
  private static final long DEFAULT_DISK_RESERVE_BYTES = 512 << 20;
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /** Each reader thread may hold a page, so their number follows the heap. */
  private static final long BUFFER_BYTES_PER_DISK_READER = 8 << 20;

  public RowStoreSettings {
    if (bufferBytes < 1 || bufferBytes > MAX_BUFFER_BYTES) {
      throw new IllegalArgumentException(
          "bufferBytes=%d must be from 1 to %d".formatted(bufferBytes, MAX_BUFFER_BYTES));
    }
    if (cacheBytes < 1 || readerThreadCount < 1 || compactionThreadCount < 1) {
      throw new IllegalArgumentException(
          "cacheBytes=%d, readerThreadCount=%d and compactionThreadCount=%d must be positive"
              .formatted(cacheBytes, readerThreadCount, compactionThreadCount));
    }
  }

  /** Creates settings with the default disk reserve. */
  public RowStoreSettings(
      long bufferBytes, long cacheBytes, int readerThreadCount, int compactionThreadCount) {
    this(
        bufferBytes,
        cacheBytes,
        readerThreadCount,
        compactionThreadCount,
        DEFAULT_DISK_RESERVE_BYTES,
        DEFAULT_SCRUB_INTERVAL,
        DEFAULT_ERASURE_DELAY);
  }

  /** Returns the number of threads for look-ups while those wait for the disk. */
  int getDiskReaderThreadCount() {
    return Math.max(readerThreadCount, (int) (bufferBytes / BUFFER_BYTES_PER_DISK_READER));
  }

  public RowStoreSettings withDiskReserve(long byteCount) {
    return new RowStoreSettings(
        bufferBytes,
        cacheBytes,
        readerThreadCount,
        compactionThreadCount,
        byteCount,
        scrubInterval,
        erasureDelay);
  }

  public RowStoreSettings withErasureDelay(Duration delay) {
    return new RowStoreSettings(
        bufferBytes,
        cacheBytes,
        readerThreadCount,
        compactionThreadCount,
        diskReserveBytes,
        scrubInterval,
        delay);
  }

  /**
   * Shrinks the write buffer by up to a quarter. The replicas of a partition receive the same rows,
   * so with equal buffers they would all flush together, and reach their compactions together.
   */
  public RowStoreSettings withStaggeredFlushes(RandomGenerator random) {
    return new RowStoreSettings(
        bufferBytes - random.nextLong(bufferBytes / 4 + 1),
        cacheBytes,
        readerThreadCount,
        compactionThreadCount,
        diskReserveBytes,
        scrubInterval,
        erasureDelay);
  }

  /** Returns the settings for this process, whose memory is the machine's or its cgroup's. */
  public static RowStoreSettings forProcess() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return forMemory(Runtime.getRuntime().maxMemory(), Long.getLong(MEMORY_PROPERTY, memoryBytes));
  }

  /** Returns the settings for a store that has little memory beside {@code heapBytes}. */
  public static RowStoreSettings forHeap(long heapBytes) {
    return forMemory(heapBytes, heapBytes);
  }

  /** Returns the settings for a server with {@code memoryBytes}, including {@code heapBytes}. */
  static RowStoreSettings forMemory(long heapBytes, long memoryBytes) {
    long cacheBytes = Math.max(heapBytes / 4, (long) (CACHE_SHARE * (memoryBytes - heapBytes)));
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    return new RowStoreSettings(
        Math.min(heapBytes / 16, MAX_BUFFER_BYTES), cacheBytes, threadCount, threadCount);
  }
}
