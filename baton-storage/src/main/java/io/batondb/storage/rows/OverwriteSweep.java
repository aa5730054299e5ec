package io.batondb.storage.rows;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * Deletes the rows of one family that an {@link OverwriteProbe} finds. It runs on the flush thread,
 * so no row or removal can be ingested between the read of a key and its delete.
 */
final class OverwriteSweep {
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

  Family getFamily() {
    return family;
  }

  boolean isComplete() {
    return scans.isEmpty() || family.dropped || family.isDamaged();
  }

  /** Continues for a bounded time, and ingests at most one file. */
  void runStep() throws IOException, RocksDBException {
    if (isComplete() || files.hasCompactionBacklog(family)) {
      return;
    }
    try (TableWriter file = files.createFile()) {
      writeDeletes(file);
      if (file.getEntryCount() > 0) {
        files.ingestFile(family, file);
      }
    } catch (RocksDBException failure) {
      family.markDamaged(failure);
    }
  }

  private void writeDeletes(TableWriter file) throws IOException, RocksDBException {
    List<Family> families = files.listFamilies();
    long startNanos = System.nanoTime();
    while (!scans.isEmpty()
        && !scans.getFirst().isSeeking()
        && System.nanoTime() - startNanos < SegmentScan.MAX_CHUNK_NANOS) {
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
