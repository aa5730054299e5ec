package io.batondb.storage.rows;

import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.RunCatalog.Edit;
import io.batondb.storage.rows.StoreMetadata.SegmentEntry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a {@link LegacyStore} at start-up. It copies one column family, lists its runs in the
 * manifest, and deletes it, so it needs free space for one family. Mutations are idempotent, so a
 * family that is copied again after a crash changes no row.
 */
final class LegacyMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(LegacyMigration.class);

  /** The runs of small segments share a file until it has this size. */
  private static final long MIN_FILE_BYTES = 16 << 20;

  /** The delays double, and total 12.7 s. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final long FIRST_RETRY_DELAY_MILLIS = 100;

  private final LegacyStore source;
  private final RunCatalog catalog;
  private final DamagedSegments damagedSegments;

  /** The server does nothing else meanwhile. */
  private final int threadCount = Runtime.getRuntime().availableProcessors();

  private final List<SegmentEntry> segments;

  private LegacyMigration(
      LegacyStore source,
      List<SegmentEntry> segments,
      RunCatalog catalog,
      DamagedSegments damagedSegments) {
    this.source = source;
    this.segments = segments;
    this.catalog = catalog;
    this.damagedSegments = damagedSegments;
  }

  /**
   * Returns once the durable manifest needs no file of the old format. After a read error, which
   * may be transient, it opens the old store again and continues with the remaining families.
   */
  static void migrateStore(StoreDirectory directory, RunCatalog catalog) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        runAttempt(directory, catalog);
        return;
      } catch (IOException failure) {
        if (attempt == MAX_ATTEMPT_COUNT || !isCausedByReadError(failure)) {
          throw failure;
        }
        LOGGER.warn("attempt={} of the conversion has failed: {}", attempt, failure.getMessage());
      }
      try {
        Thread.sleep(FIRST_RETRY_DELAY_MILLIS << (attempt - 1));
      } catch (InterruptedException _) {
        throw createInterruption();
      }
    }
  }

  private static boolean isCausedByReadError(Throwable failure) {
    return (failure instanceof RocksDBException cause && LegacyStore.isReadError(cause))
        || (failure.getCause() != null && isCausedByReadError(failure.getCause()));
  }

  private static InterruptedIOException createInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while converting the row files");
  }

  private static void runAttempt(StoreDirectory directory, RunCatalog catalog) throws IOException {
    try (LegacyStore source = LegacyStore.recoverStore(directory)) {
      StoreMetadata metadata = source.readMetadata(directory.path());
      var damagedSegments = new DamagedSegments(directory.path());
      damagedSegments.loadMarkers(
          metadata.segments().stream().map(SegmentEntry::segmentId).toList());
      catalog.startMigration(metadata.openCount());
      var flush = new RunFlush(catalog, new FullDiskRetry());
      flush.writeStates(metadata.states());
      catalog.commitCheckpoint(flush.getEdits(), metadata.segments(), RunCatalog.Publisher.NONE);
      flush.close();
      new LegacyMigration(source, metadata.segments(), catalog, damagedSegments).migrateFamilies();
      catalog.finishMigration();
    } catch (RocksDBException failure) {
      throw LegacyStore.isDamage(failure) && !LegacyStore.isReadError(failure)
          ? directory.recordCorruption(failure)
          : directory.wrapFailure(failure);
    }
  }

  private void migrateFamilies() throws IOException, RocksDBException {
    List<LegacyStore.Family> families = new ArrayList<>(source.listFamilies());
    families.sort(Comparator.comparingLong(LegacyStore.Family::getSizeBytes));
    long totalBytes = families.stream().mapToLong(LegacyStore.Family::getSizeBytes).sum();
    long remainingBytes = totalBytes;
    long startNanos = System.nanoTime();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("rows-migrate-", 0).factory())) {
      for (LegacyStore.Family family : families) {
        LOGGER.info(
            "converting the row files to format version {}; the server is unreachable until that ends: remainingBytes={} remainingSeconds={}",
            Manifest.FORMAT_VERSION,
            remainingBytes,
            remainingBytes == totalBytes
                ? "unknown"
                : Math.round(
                    measureSeconds(startNanos) * remainingBytes / (totalBytes - remainingBytes)));
        migrateFamily(family, threads);
        remainingBytes -= family.getSizeBytes();
      }
    }
    LOGGER.info(
        "converted the row files: totalBytes={} seconds={}",
        totalBytes,
        Math.round(measureSeconds(startNanos)));
  }

  private static double measureSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void migrateFamily(LegacyStore.Family family, ExecutorService threads)
      throws IOException, RocksDBException {
    Queue<Long> segmentIds =
        new ConcurrentLinkedQueue<>(
            segments.stream().map(SegmentEntry::segmentId).filter(family::mayHoldSegment).toList());
    List<RunFileWriter> files = Collections.synchronizedList(new ArrayList<>());
    Callable<List<Edit>> task = () -> copySegments(family, segmentIds, files);
    List<Edit> edits = new ArrayList<>();
    try {
      for (Future<List<Edit>> result : threads.invokeAll(Collections.nCopies(threadCount, task))) {
        edits.addAll(result.get());
      }
    } catch (ExecutionException failure) {
      // On a full disk, the server tries again once there is free space.
      closeFiles(files);
      throw new IOException(
          "cannot convert a column family of sizeBytes=%d: %s"
              .formatted(family.getSizeBytes(), failure.getCause()),
          failure.getCause());
    } catch (InterruptedException _) {
      throw createInterruption();
    }
    catalog.commitCheckpoint(edits, segments, RunCatalog.Publisher.NONE);
    closeFiles(files);
    source.deleteFamily(family);
  }

  private static void closeFiles(List<RunFileWriter> files) throws IOException {
    for (RunFileWriter file : files) {
      file.close();
    }
  }

  private List<Edit> copySegments(
      LegacyStore.Family family, Queue<Long> segmentIds, List<RunFileWriter> files)
      throws IOException, RocksDBException {
    List<Edit> edits = new ArrayList<>();
    while (!segmentIds.isEmpty()) {
      var file =
          new RunFileWriter(catalog.getFiles(), new FullDiskRetry(), RunFileWriter.Throttle.NONE);
      files.add(file);
      var writer = new RunWriter(file);
      for (Long segmentId = segmentIds.poll();
          segmentId != null;
          segmentId = file.getLength() < MIN_FILE_BYTES ? segmentIds.poll() : null) {
        writer.startRun(FrameCodec.Compression.ZSTD);
        try (var copy = new LegacySegmentCopy(source, family, segmentId, damagedSegments)) {
          copy.copyRows(writer);
        }
        if (!writer.isEmpty()) {
          SegmentRuns segment = catalog.getOrCreateSegment(segmentId);
          edits.add(
              new Edit(
                  segment, List.of(), List.of(writer.finishRun(createLabel(segment, family)))));
        }
      }
      file.finishFile();
    }
    return edits;
  }

  /**
   * The copy has merged the family. With several, a delete in one may hide values in the others.
   */
  private RunDescriptor.Label createLabel(SegmentRuns segment, LegacyStore.Family family) {
    synchronized (catalog) {
      long sequence = catalog.takeSequence(segment, !segment.runs.isEmpty());
      return new RunDescriptor.Label(
          sequence, family.windowEndMicros(), false, 0, 0, System.currentTimeMillis());
    }
  }
}
