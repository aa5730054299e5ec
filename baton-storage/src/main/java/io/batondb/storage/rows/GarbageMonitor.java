package io.batondb.storage.rows;

import io.batondb.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the families' estimates of garbage as recent as the limit on space needs. It samples only
 * when the writes since the last time could have brought the store to {@link #MAX_GARBAGE_SHARE},
 * which for appended rows is once per sixth of growth. See journal/space-amplification.md.
 *
 * <p>The flush thread uses it, but not while the task from {@link #createSamplingTask} is pending.
 */
final class GarbageMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageMonitor.class);

  /**
   * The rest of a budget of 1.5 times the live size is for the output of a compaction, the writes
   * during it, and the weaker compression of flushed files.
   */
  static final double MAX_GARBAGE_SHARE = 0.15;

  private static final double MIN_UNSAMPLED_SHARE = 0.02;
  private static final long MIN_UNSAMPLED_BYTES = 256 << 10;
  private static final long BYTES_PER_SAMPLE = 256 << 20;
  private static final int MIN_SAMPLE_COUNT = 32;
  private static final int MAX_SAMPLE_COUNT = 1024;

  /** A first pass with half the samples ends the estimate if it finds less garbage than this. */
  private static final double NEGLIGIBLE_GARBAGE_SHARE = 0.005;

  private static final int MAX_ATTEMPTS = 3;

  /**
   * After this long, each unsampled entry counts as if it had replaced a row of the largest size.
   */
  static final Duration MAX_ESTIMATE_AGE = Duration.ofMinutes(5);

  private final RowFiles files;
  private final Workers workers;
  private final LongSupplier nanoClock;
  private long sampledAtNanos;
  private long sampledIngestedBytes;
  private long sampledIngestedEntries;
  private double bytesPerEntry;
  private boolean sampled;

  GarbageMonitor(RowFiles files, Workers workers, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.workers = workers;
    this.files = files;
  }

  boolean hasExcessGarbage() throws RocksDBException {
    return files.getGarbageBytes() > MAX_GARBAGE_SHARE * files.getTotalBytes();
  }

  boolean isSamplingDue() throws RocksDBException {
    long totalBytes = files.getTotalBytes();
    // A small row or a tombstone replaces a row of the mean size, or rarely a much larger one.
    double replacedBytes =
        nanoClock.getAsLong() - sampledAtNanos < MAX_ESTIMATE_AGE.toNanos()
            ? bytesPerEntry
            : Limits.MAX_ROW_BYTES;
    double unsampledBytes =
        sampled
            ? Math.max(
                (double) (files.getIngestedBytes() - sampledIngestedBytes),
                (files.getIngestedEntries() - sampledIngestedEntries) * replacedBytes)
            : totalBytes;
    return unsampledBytes >= Math.max(MIN_UNSAMPLED_BYTES, MIN_UNSAMPLED_SHARE * totalBytes)
        && files.getGarbageBytes() + unsampledBytes > MAX_GARBAGE_SHARE * totalBytes;
  }

  /** Returns a task for the reclaim thread that renews the estimate of every family. */
  Workers.Task createSamplingTask() throws RocksDBException {
    List<Family> families = files.listFamilies();
    long totalBytes = files.getTotalBytes();
    long[] sizes = new long[families.size()];
    long entryCount = 0;
    for (int index = 0; index < sizes.length; index++) {
      Family family = families.get(index);
      sizes[index] = files.getSizeBytes(family);
      entryCount +=
          files.getDatabase().getLongProperty(family.getHandle(), "rocksdb.estimate-num-keys");
    }
    bytesPerEntry = entryCount == 0 ? 0 : (double) totalBytes / entryCount;
    sampledIngestedBytes = files.getIngestedBytes();
    sampledIngestedEntries = files.getIngestedEntries();
    sampled = true;
    sampledAtNanos = nanoClock.getAsLong();
    int sampleCount = Math.clamp(totalBytes / BYTES_PER_SAMPLE, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    long distanceBytes = Math.max(totalBytes, MIN_UNSAMPLED_BYTES) / sampleCount;
    return () -> {
      if (isNegligible(families, totalBytes)) {
        screenFamilies(families, sizes, 2 * distanceBytes);
      }
      if (!isNegligible(families, totalBytes)) {
        families.forEach(family -> sampleFamily(families, family, distanceBytes));
      }
    };
  }

  private static boolean isNegligible(List<Family> families, long totalBytes) {
    return families.stream().mapToLong(family -> family.estimate.garbageBytes()).sum()
        <= NEGLIGIBLE_GARBAGE_SHARE * totalBytes;
  }

  /**
   * Samples a family that is smaller than {@code distanceBytes} with a proportional probability.
   */
  private void screenFamilies(List<Family> families, long[] sizes, long distanceBytes) {
    long offset = ThreadLocalRandom.current().nextLong(distanceBytes);
    for (int index = 0; index < sizes.length; index++) {
      offset += sizes[index];
      if (offset >= distanceBytes) {
        offset %= distanceBytes;
        sampleFamily(families, families.get(index), distanceBytes);
      }
    }
  }

  private void sampleFamily(List<Family> families, Family family, long distanceBytes) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      if (family.dropped || family.isDamaged() || workers.isStopped()) {
        return;
      }
      try {
        family.estimate =
            new GarbageSampler(files, families, family).estimateGarbage(distanceBytes);
        return;
      } catch (RocksDBException failure) {
        // A compaction has replaced a file. Damage is reported by the next read or compaction.
        LOGGER.debug("sampling family={} failed: {}", family.getName(), failure.getMessage());
      }
    }
  }
}
