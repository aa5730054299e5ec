package io.batondb.storage.rows;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Copies the rows that one segment has in one column family to a run. An unreadable range becomes a
 * gap of the run, so that a salvage finds the same rows and the same gaps as before.
 */
final class LegacySegmentCopy implements AutoCloseable {
  private final LegacyStore store;
  private final LegacyStore.Family family;
  private final long segmentId;
  private final DamagedSegments damagedSegments;
  private final Slice upperBound;
  private final ReadOptions options;

  LegacySegmentCopy(
      LegacyStore store,
      LegacyStore.Family family,
      long segmentId,
      DamagedSegments damagedSegments) {
    this.store = store;
    this.family = family;
    this.segmentId = segmentId;
    this.damagedSegments = damagedSegments;
    upperBound = new Slice(LegacyStore.createRowKey(segmentId + 1, KeyInterval.ALL.lower()));
    options =
        new ReadOptions()
            .setTotalOrderSeek(true)
            .setIterateUpperBound(upperBound)
            .setFillCache(false);
  }

  /** Adds the rows to the run that {@code writer} has started. */
  void copyRows(RunWriter writer) throws IOException, RocksDBException {
    for (byte[] key = KeyInterval.ALL.lower(); key != null; ) {
      key = copyUntilGap(key, writer);
    }
  }

  /** Returns the key after the gap that has ended the copy, or null at the end of the segment. */
  private byte @Nullable [] copyUntilGap(byte[] startKey, RunWriter writer)
      throws IOException, RocksDBException {
    var row = new StoredRow();
    byte[] key = null;
    try (RocksIterator iterator = openIterator(startKey)) {
      for (; iterator.isValid(); iterator.next()) {
        key = iterator.key();
        byte[] value = iterator.value();
        row.wrapKey(key, LegacyStore.SEGMENT_ID_BYTES, key.length - LegacyStore.SEGMENT_ID_BYTES);
        row.wrapValue(value, 0, value.length);
        writer.addRow(row);
      }
      iterator.status();
      return null;
    } catch (RocksDBException failure) {
      if (!isPermanentDamage(failure)) {
        throw failure;
      }
      damagedSegments.addSegment(segmentId, failure);
    }
    byte[] gapKey =
        key == null
            ? startKey
            : Arrays.copyOfRange(key, LegacyStore.SEGMENT_ID_BYTES, key.length + 1);
    byte[] nextKey = GapSearch.findReadableKey(gapKey, this::canReadFrom);
    writer.addGap(gapKey, nextKey);
    return nextKey;
  }

  /** A read error may be transient, so it fails the attempt: the family is about to be deleted. */
  private static boolean isPermanentDamage(RocksDBException failure) {
    return LegacyStore.isDamage(failure) && !LegacyStore.isReadError(failure);
  }

  private RocksIterator openIterator(byte[] orderedKey) {
    RocksIterator iterator = store.getDatabase().newIterator(family.handle(), options);
    iterator.seek(LegacyStore.createRowKey(segmentId, orderedKey));
    return iterator;
  }

  private boolean canReadFrom(byte[] orderedKey) throws IOException {
    try (RocksIterator iterator = openIterator(orderedKey)) {
      iterator.status();
      return true;
    } catch (RocksDBException failure) {
      if (!isPermanentDamage(failure)) {
        throw new IOException("cannot read segmentId=" + segmentId, failure);
      }
      return false;
    }
  }

  @Override
  public void close() {
    options.close();
    upperBound.close();
  }
}
