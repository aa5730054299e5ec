package io.batondb.storage.rows;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * Deletes the rows of one family that an {@link OverwriteProbe} finds. Each step holds the family's
 * {@linkplain Family#getChangeLock lock}, so no row or removal can be ingested between the read of
 * a key and its delete.
 */
final class OverwriteSweep {
  /** A step also ends when another thread waits for the lock. */
  private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RowFiles files;
  private final Family family;
  private final Deque<SegmentScan> scans = new ArrayDeque<>();

  OverwriteSweep(RowFiles files, Consumer<Workers.Task> reclaimThread, Family family) {
    this.files = files;
    this.family = family;
    family.getSegmentIds().stream()
        .sorted()
        .forEach(segmentId -> scans.add(new SegmentScan(files, reclaimThread, segmentId)));
  }

  boolean isComplete() {
    return scans.isEmpty() || family.dropped || family.isDamaged();
  }

  /**
   * Continues for a bounded time, and ingests at most one file.
   *
   * @return false if it must wait for a compaction or for the reclaim thread
   */
  boolean runStep() throws IOException, RocksDBException {
    Lock lock = family.getChangeLock().writeLock();
    lock.lock();
    try {
      if (isComplete()) {
        return true;
      }
      if (scans.getFirst().isSeeking() || files.hasCompactionBacklog(family)) {
        return false;
      }
      try (TableWriter file = files.createFile()) {
        writeDeletes(file);
        if (file.getEntryCount() > 0) {
          files.ingestFile(family, file);
        }
      }
    } catch (RocksDBException failure) {
      family.markDamaged(failure);
    } finally {
      lock.unlock();
    }
    return true;
  }

  private void writeDeletes(TableWriter file) throws IOException, RocksDBException {
    List<Family> families = files.listFamilies();
    long startNanos = System.nanoTime();
    while (!scans.isEmpty()
        && !scans.getFirst().isSeeking()
        && System.nanoTime() - startNanos
            < (family.getChangeLock().hasQueuedThreads()
                ? SegmentScan.MAX_CHUNK_NANOS
                : MAX_STEP_NANOS)) {
      SegmentScan scan = scans.getFirst();
      try (var probe = new OverwriteProbe(files, families, family, scan.getSegmentId())) {
        scan.readChunk(
            family,
            Long.MAX_VALUE,
            row -> {
              if (probe.isOverwritten(row)) {
                file.addDelete(row.copyFileKey(scan.getSegmentId()));
              }
            });
      }
      if (scan.isComplete()) {
        scans.removeFirst();
      }
    }
  }
}
