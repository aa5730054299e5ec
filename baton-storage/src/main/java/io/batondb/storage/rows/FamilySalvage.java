package io.batondb.storage.rows;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/**
 * Copies the intact segments of a damaged family to its next generation, because RocksDB can remove
 * a damaged file only with its whole family. The copy also finds which segments are damaged.
 *
 * <p>It runs on the flush thread, so no removal can come between the read of a row and its copy.
 * Reads merge both families meanwhile, and a restart begins again.
 */
final class FamilySalvage {
  private static final int CHUNK_BYTES = 16 << 20;

  private final RowFiles files;
  private final Family source;
  private final Consumer<Workers.Task> reclaimThread;
  private final Map<Long, SegmentScan> scansBySegment = new HashMap<>();

  FamilySalvage(RowFiles files, Consumer<Workers.Task> reclaimThread, Family source)
      throws RocksDBException {
    this.reclaimThread = reclaimThread;
    this.files = files;
    this.source = source;
    files
        .getDatabase()
        .setOptions(
            source.getHandle(),
            MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
  }

  /** Returns whether the family may be dropped. A damaged segment keeps it until its own drop. */
  boolean isComplete() {
    return source.getSegmentIds().stream().allMatch(segmentId -> getScan(segmentId).isComplete());
  }

  private SegmentScan getScan(long segmentId) {
    return scansBySegment.computeIfAbsent(
        segmentId, _ -> new SegmentScan(files, reclaimThread, segmentId));
  }

  /** Copies rows for a bounded time, into at most one file. */
  void copyChunk() throws IOException, RocksDBException {
    List<SegmentScan> scans =
        source.getSegmentIds().stream()
            .filter(segmentId -> !files.getDamagedSegments().contains(segmentId))
            .sorted()
            .map(this::getScan)
            .filter(scan -> !scan.isSeeking() && !scan.isComplete())
            .toList();
    if (scans.isEmpty()) {
      return;
    }
    Family target = files.getOrCreateFamily(source.getName());
    if (files.hasCompactionBacklog(target) || files.getCompactionSpace().getBudgetBytes() == 0) {
      return;
    }
    List<Long> copiedIds = new ArrayList<>();
    try (TableWriter file = files.createFile()) {
      long startNanos = System.nanoTime();
      for (SegmentScan scan : scans) {
        copiedIds.add(scan.getSegmentId());
        copyRows(scan, file);
        if (System.nanoTime() - startNanos >= SegmentScan.MAX_CHUNK_NANOS) {
          break;
        }
      }
      if (file.getEntryCount() > 0) {
        target.getSegmentIds().addAll(copiedIds);
        files.ingestFile(target, file);
      }
    } catch (RocksDBException failure) {
      target.markDamaged(failure);
      // These scans have passed rows that were not ingested.
      copiedIds.forEach(scansBySegment::remove);
    }
  }

  private void copyRows(SegmentScan scan, TableWriter file) throws IOException, RocksDBException {
    byte[] keyPrefix = RowFormat.createFileKey(scan.getSegmentId(), new byte[0], 0, 0);
    try {
      scan.readChunk(
          source,
          CHUNK_BYTES,
          row ->
              row.writeTo(
                  file.appendToKey(keyPrefix, 0, keyPrefix.length), TableWriter.Operation.MERGE));
    } catch (RocksDBException failure) {
      source.markDamaged(failure);
      files.getDamagedSegments().addSegment(scan.getSegmentId(), failure);
    }
  }
}
