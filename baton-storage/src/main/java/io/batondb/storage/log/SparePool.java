package io.batondb.storage.log;

import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps fully written files ready to become segments, because overwriting such a file needs no file
 * system metadata update. Its thread zero-fills, recycles and deletes files.
 *
 * <p>A recycled file keeps old entries wherever it is not overwritten, so it is zero-filled again
 * once they may be an erasure period old.
 */
final class SparePool implements AutoCloseable {
  /** This many spares are kept unless {@link #setMinFreeBytes} forbids it, and count as usable. */
  private static final int RESERVED_SPARE_COUNT = 4;

  /**
   * A checkpoint of the row store frees many segments at once. Each one that is deleted must be
   * zero-filled again, which doubles its writes.
   */
  private static final int MAX_SPARE_COUNT = 16;

  private static final int FILL_CHUNK_BYTES = 1 << 20;
  private static final long REFRESH_INTERVAL_MILLIS = 250;

  /** The files of an earlier run are not zero-filled while the server catches up. */
  private static final long STARTUP_ERASURE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final Pattern SPARE_NAME = Pattern.compile("[0-9]{1,18}\\.spare");

  private final LogDirectory directory;
  private final int segmentBytes;
  private final long erasurePeriodNanos;
  private final long startNanos = System.nanoTime();
  private final FailureLatch failureLatch;

  /** For each file that has held entries only in this run, a time before its oldest one. */
  private final Map<String, Long> firstUseNanosByName = new ConcurrentHashMap<>();

  /** The spares that have only zeros. */
  private final Set<String> zeroedNames = ConcurrentHashMap.newKeySet();

  private final Queue<String> spareNames = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastSpareNumber = new AtomicLong();
  private final AtomicBoolean preparing = new AtomicBoolean();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("wal-spares").daemon().factory());
  private volatile long freeBytes;
  private volatile long usableBytes;
  private volatile long minFreeBytes;
  private volatile boolean closed;

  SparePool(LogDirectory directory, LogSettings settings, FailureLatch failureLatch) {
    this.directory = directory;
    segmentBytes = settings.segmentBytes();
    erasurePeriodNanos = TimeUnit.MILLISECONDS.toNanos(settings.getErasurePeriodMillis());
    this.failureLatch = failureLatch;
  }

  /** Adopts the complete spares of the previous run, and deletes the others. */
  void loadSpares() throws IOException {
    for (String name : directory.listFiles()) {
      if (SPARE_NAME.matcher(name).matches()) {
        long number = Long.parseLong(name.substring(0, name.indexOf('.')));
        lastSpareNumber.accumulateAndGet(number, Math::max);
        if (readSize(name) == segmentBytes) {
          spareNames.add(name);
        } else {
          directory.delete(name);
        }
      }
    }
    refreshUsableBytes();
  }

  private long readSize(String name) throws IOException {
    try (LogFile file = directory.openForReading(name)) {
      return file.getSize();
    }
  }

  void startRefreshing() {
    executor.scheduleWithFixedDelay(
        () ->
            failureLatch.runTask(() -> {
              deleteExcessSpares();
              eraseAgedSpare();
            }),
        REFRESH_INTERVAL_MILLIS,
        REFRESH_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Spares take none of the last {@code byteCount} of the disk, except for one that exists. */
  void setMinFreeBytes(long byteCount) {
    minFreeBytes = byteCount;
  }

  /** Measures the free space. The last spare lets the log record its own truncation. */
  private void deleteExcessSpares() throws IOException {
    refreshUsableBytes();
    while (freeBytes < minFreeBytes && spareNames.size() > 1) {
      String name = takeSpare();
      if (name != null) {
        deleteFile(name);
      }
      refreshUsableBytes();
    }
  }

  /** Overwrites the file in place, which needs no free space. */
  private void eraseAgedSpare() throws IOException {
    for (String name : List.copyOf(spareNames)) {
      if (!zeroedNames.contains(name) && isAged(name) && spareNames.remove(name)) {
        fillSpareOrDelete(name);
        return;
      }
    }
  }

  private boolean isAged(String name) {
    Long firstUseNanos = firstUseNanosByName.get(name);
    return firstUseNanos == null
        ? System.nanoTime() - startNanos > Math.min(erasurePeriodNanos, STARTUP_ERASURE_DELAY_NANOS)
        : System.nanoTime() - firstUseNanos > erasurePeriodNanos;
  }

  /**
   * Records that {@code spareName}, or a new file if that is null, has become {@code segmentName}.
   */
  void recordSegment(@Nullable String spareName, String segmentName) {
    if (spareName == null || zeroedNames.remove(spareName)) {
      firstUseNanosByName.put(segmentName, System.nanoTime());
    } else {
      moveFirstUse(spareName, segmentName);
    }
  }

  private void moveFirstUse(String sourceName, String targetName) {
    Long firstUseNanos = firstUseNanosByName.remove(sourceName);
    if (firstUseNanos != null) {
      firstUseNanosByName.put(targetName, firstUseNanos);
    }
  }

  private void deleteFile(String name) throws IOException {
    firstUseNanosByName.remove(name);
    zeroedNames.remove(name);
    directory.delete(name);
  }

  private void refreshUsableBytes() throws IOException {
    long bytes = directory.getUsableBytes();
    freeBytes = bytes;
    usableBytes = bytes + (long) Math.min(spareNames.size(), RESERVED_SPARE_COUNT) * segmentBytes;
  }

  long getUsableBytes() {
    return usableBytes;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  boolean hasSpare() {
    return !spareNames.isEmpty();
  }

  /** Removes a spare from the pool and returns its name, or null if none is ready. */
  @Nullable String takeSpare() {
    return spareNames.poll();
  }

  /** Returns an unused name under which a file is ignored by recovery. */
  String createSpareName() {
    return lastSpareNumber.incrementAndGet() + ".spare";
  }

  /** Starts to zero-fill a spare, unless one is ready or the disk is nearly full. */
  void requestSpare() {
    if (!hasSpare() && !isDiskNearlyFull() && preparing.compareAndSet(false, true)) {
      submitTask(() -> {
        if (!hasSpare()) {
          fillSpareOrDelete(createSpareName());
        }
        preparing.set(false);
      });
    }
  }

  boolean isDiskNearlyFull() {
    return usableBytes < 2L * segmentBytes || freeBytes - segmentBytes < minFreeBytes;
  }

  private void fillSpareOrDelete(String name) throws IOException {
    try {
      fillSpare(name);
    } catch (IOException e) {
      // A spare is optional, so losing a race for the last disk space is not fatal.
      refreshUsableBytes();
      if (!FullDiskRetry.isCausedByFullDisk(e)) {
        throw e;
      }
      deleteFile(name);
    }
  }

  private void fillSpare(String name) throws IOException {
    ByteBuffer zeros = Frame.allocateAligned(Math.min(FILL_CHUNK_BYTES, segmentBytes));
    try (LogFile file = directory.openForWriting(name)) {
      for (int offset = 0; offset < segmentBytes; offset += zeros.capacity()) {
        if (closed) {
          return;
        }
        file.write(zeros.slice(0, Math.min(zeros.capacity(), segmentBytes - offset)), offset);
        // A commit may have to wait for this file's dirty pages, so there are never many.
        file.sync();
      }
    }
    firstUseNanosByName.remove(name);
    zeroedNames.add(name);
    spareNames.add(name);
  }

  /** Recycles or deletes {@code sealed}. Segments must be passed in ascending order. */
  void releaseSegment(LogCatalog.SealedSegment sealed) {
    submitTask(() -> retireFile(sealed.segment().getFileName(), sealed.sizeBytes()));
  }

  /** Syncs the directory for each file, so that a crash leaves no gap in the segment numbers. */
  private void retireFile(String name, long sizeBytes) throws IOException {
    int maxSpareCount =
        usableBytes > 4L * MAX_SPARE_COUNT * segmentBytes ? MAX_SPARE_COUNT : RESERVED_SPARE_COUNT;
    if (sizeBytes < segmentBytes || spareNames.size() >= maxSpareCount) {
      deleteFile(name);
      directory.sync();
      return;
    }
    String spareName = createSpareName();
    directory.rename(name, spareName);
    directory.sync();
    try (LogFile file = directory.openForWriting(spareName)) {
      file.truncate(segmentBytes);
    }
    moveFirstUse(name, spareName);
    if (isAged(spareName)) {
      fillSpareOrDelete(spareName);
    } else {
      spareNames.add(spareName);
    }
  }

  private void submitTask(FailureLatch.IoTask task) {
    executor.execute(() -> {
      if (!closed) {
        failureLatch.runTask(task);
      }
    });
  }

  /** Abandons the queued work, which the next run repeats. */
  @Override
  public void close() {
    closed = true;
    executor.close();
  }
}
