package io.batondb.storage.rows;

import io.batondb.protocol.schema.RowRange;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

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
  private final Set<Long> copiedIds = new HashSet<>();
  private final Map<Long, byte[]> lastKeysBySegment = new HashMap<>();

  FamilySalvage(RowFiles files, Family source) throws RocksDBException {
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
    return copiedIds.containsAll(source.getSegmentIds());
  }

  /** Copies at most one chunk of one segment. */
  void copyChunk() throws IOException, RocksDBException {
    for (long segmentId : source.getSegmentIds()) {
      if (!copiedIds.contains(segmentId) && !files.getDamagedSegments().contains(segmentId)) {
        Family target = files.getOrCreateFamily(source.getName());
        if (files.countLevel0Files(target) < CompactionPacer.MAX_PACED_LEVEL0_FILES) {
          copyChunk(segmentId, target);
        }
        return;
      }
    }
  }

  private void copyChunk(long segmentId, Family target) throws IOException, RocksDBException {
    byte[] previousKey = lastKeysBySegment.get(segmentId);
    RowRange range = previousKey == null ? RowRange.ALL : RowRange.ALL.resumeAfter(previousKey);
    byte[] keyPrefix = RowFormat.createFileKey(segmentId, new byte[0], 0, 0);
    try (var options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
        RocksIterator iterator = files.getDatabase().newIterator(source.getHandle(), options);
        TableWriter file = files.createFile()) {
      var cursor = new FileCursor(iterator, segmentId, KeyInterval.from(range));
      long byteCount = 0;
      try {
        while (byteCount < CHUNK_BYTES && cursor.advance()) {
          StoredRow row = cursor.getRow();
          row.writeTo(
              file.appendToKey(keyPrefix, 0, keyPrefix.length), TableWriter.Operation.MERGE);
          byteCount += row.getByteCount();
        }
      } catch (RocksDBException failure) {
        source.markDamaged(failure);
        files.getDamagedSegments().addSegment(segmentId, failure);
        return;
      }
      if (byteCount > 0) {
        target.getSegmentIds().add(segmentId);
        try {
          files.ingestFile(target, file);
        } catch (RocksDBException failure) {
          target.markDamaged(failure);
          return;
        }
      }
      if (byteCount < CHUNK_BYTES) {
        copiedIds.add(segmentId);
      } else {
        lastKeysBySegment.put(segmentId, cursor.getRow().copyRowKey());
      }
    }
  }
}
