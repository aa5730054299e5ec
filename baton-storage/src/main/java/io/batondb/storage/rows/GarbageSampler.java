package io.batondb.storage.rows;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToDoubleFunction;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.TableProperties;

/**
 * Estimates the garbage of one family, on the reclaim thread. In short key ranges at equal
 * distances in bytes, it compares the rows that a read returns with those in each file. So a family
 * without overwrites has an estimate of exactly 0.
 */
final class GarbageSampler {
  private static final int SAMPLE_ROWS = 64;
  private static final int SAMPLE_BYTES = 256 << 10;

  /** A range with this many rows in one file is nearly all garbage, so the count stops there. */
  private static final int MAX_FILE_ROWS = 16 * SAMPLE_ROWS;

  private final RowFiles files;
  private final List<Family> families;
  private final Family family;

  /**
   * @param garbageBytes the size of the overwritten and deleted rows
   * @param crossFamilyBytes the part of that which needs an {@link OverwriteSweep}
   */
  record Estimate(long garbageBytes, long crossFamilyBytes) {
    static final Estimate NONE = new Estimate(0, 0);
  }

  /** The uncompressed sizes of the rows from {@code startKey} to {@code lastKey}. */
  private static final class Sample {
    final byte[] startKey;
    byte[] lastKey;
    long storedBytes;
    long mergedBytes;
    long overwrittenBytes;
    boolean reachedSkipLimit;

    Sample(byte[] startKey) {
      this.startKey = startKey;
      lastKey = startKey;
    }

    double getGarbageShare() {
      return reachedSkipLimit
          ? 1
          : getShare(Math.max(0, storedBytes - mergedBytes) + overwrittenBytes);
    }

    double getShare(long byteCount) {
      return (double) byteCount / Math.max(1, Math.max(storedBytes, mergedBytes));
    }
  }

  /** {@code families} are all of the store, and include {@code family}. */
  GarbageSampler(RowFiles files, List<Family> families, Family family) {
    this.files = files;
    this.families = families;
    this.family = family;
  }

  /**
   * Takes one sample per {@code distanceBytes}, and at least one.
   *
   * @throws RocksDBException also if a compaction deletes one of the files meanwhile
   */
  Estimate estimateGarbage(long distanceBytes) throws RocksDBException {
    List<SstFileMetaData> tables = files.listTableFiles(family);
    if (tables.isEmpty()) {
      return Estimate.NONE;
    }
    long sizeBytes = tables.stream().mapToLong(SstFileMetaData::size).sum();
    byte[] firstKey =
        tables.stream()
            .map(SstFileMetaData::smallestKey)
            .min(Arrays::compareUnsigned)
            .orElseThrow();
    byte[] lastKey =
        tables.stream().map(SstFileMetaData::largestKey).max(Arrays::compareUnsigned).orElseThrow();
    long[] segmentIds = family.getSegmentIds().stream().mapToLong(id -> id).sorted().toArray();
    List<Sample> samples = new ArrayList<>();
    for (byte[] key :
        KeyQuantiles.findKeys(
            RowFormat.createSegmentStart(RowFormat.getLong(firstKey, 0)),
            lastKey,
            end -> files.estimateBytes(family, RowFormat.createSegmentStart(0), end),
            (int) Math.ceilDiv(sizeBytes, distanceBytes),
            ThreadLocalRandom.current().nextDouble())) {
      samples.add(readMergedRows(key, segmentIds));
    }
    for (SstFileMetaData table : tables) {
      addStoredRows(table, samples);
    }
    return new Estimate(
        (long) (sizeBytes * getMean(samples, Sample::getGarbageShare)),
        (long) (sizeBytes * getMean(samples, sample -> sample.getShare(sample.overwrittenBytes))));
  }

  private static double getMean(List<Sample> samples, ToDoubleFunction<Sample> getShare) {
    return samples.stream().mapToDouble(getShare).average().orElse(0);
  }

  private Sample readMergedRows(byte[] startKey, long[] segmentIds) throws RocksDBException {
    var sample = new Sample(startKey);
    long startId = RowFormat.getLong(startKey, 0);
    int startIndex = Arrays.binarySearch(segmentIds, startId);
    int rowCount = 0;
    for (int index = startIndex < 0 ? ~startIndex : startIndex;
        index < segmentIds.length;
        index++) {
      long segmentId = segmentIds[index];
      byte[] orderedKey =
          segmentId == startId
              ? Arrays.copyOfRange(startKey, RowFormat.SEGMENT_ID_BYTES, startKey.length)
              : KeyInterval.ALL.lower();
      try (var cursor = ScanCursor.openBounded(files, family, segmentId, orderedKey);
          var probe = new OverwriteProbe(files, families, family, segmentId)) {
        while (cursor.advance()) {
          StoredRow row = cursor.getRow();
          sample.mergedBytes += row.getByteCount();
          sample.overwrittenBytes += probe.isOverwritten(row) ? row.getByteCount() : 0;
          if (++rowCount == SAMPLE_ROWS || sample.mergedBytes >= SAMPLE_BYTES) {
            sample.lastKey = row.copyFileKey(segmentId);
            return sample;
          }
        }
        if (cursor.hasReachedSkipLimit()) {
          sample.reachedSkipLimit = true;
          return sample;
        }
      }
    }
    sample.lastKey = RowFormat.createSegmentStart(Long.MAX_VALUE);
    return sample;
  }

  private void addStoredRows(SstFileMetaData table, List<Sample> samples) throws RocksDBException {
    List<Sample> overlapping =
        samples.stream()
            .filter(sample ->
                Arrays.compareUnsigned(sample.startKey, table.largestKey()) <= 0
                    && Arrays.compareUnsigned(sample.lastKey, table.smallestKey()) >= 0)
            .toList();
    if (overlapping.isEmpty()) {
      return;
    }
    try (SstFileReader reader = files.createFileReader();
        ReadOptions options = ScanCursor.createOptions(MAX_FILE_ROWS)) {
      reader.open(Path.of(table.path(), table.fileName()).toString());
      TableProperties properties = reader.getTableProperties();
      long meanEntryBytes =
          (properties.getRawKeySize() + properties.getRawValueSize())
              / Math.max(1, properties.getNumEntries());
      try (SstFileReaderIterator iterator = reader.newIterator(options)) {
        for (Sample sample : overlapping) {
          sample.storedBytes += sumRowBytes(iterator, sample, meanEntryBytes);
        }
      }
    }
  }

  /**
   * A compaction keeps the versions that an open view needs, and the iterator hides them. RocksDB
   * counts all entries of a key only in reverse.
   */
  private long sumRowBytes(SstFileReaderIterator iterator, Sample sample, long meanEntryBytes) {
    files.getDatabase().setPerfLevel(PerfLevel.ENABLE_COUNT);
    PerfContext counters = files.getDatabase().getPerfContext();
    long byteCount = 0;
    long passedCount = counters.getInternalKeySkippedCount();
    iterator.seekForPrev(sample.lastKey);
    for (int rowCount = 0; rowCount < MAX_FILE_ROWS && iterator.isValid(); rowCount++) {
      byte[] key = iterator.key();
      if (Arrays.compareUnsigned(key, sample.startKey) < 0) {
        break;
      }
      byteCount += key.length - RowFormat.SEGMENT_ID_BYTES + iterator.value().length;
      long entryCount = counters.getInternalKeySkippedCount() - passedCount;
      passedCount += entryCount;
      byteCount += Math.max(0, entryCount - 1) * meanEntryBytes;
      iterator.prev();
    }
    return byteCount;
  }
}
