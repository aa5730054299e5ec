package io.batondb.storage.rows;

import java.util.Arrays;
import java.util.Objects;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * A cursor over one segment's rows in RocksDB. It positions the iterator, and does not close it.
 */
final class FileCursor implements RowCursor {
  private static final int INITIAL_KEY_BYTES = 96;
  private static final int INITIAL_VALUE_BYTES = 384;

  private final RocksIterator iterator;
  private final long segmentId;
  private final KeyInterval interval;
  private final StoredRow row = new StoredRow();
  private byte[] key = new byte[INITIAL_KEY_BYTES];
  private byte[] value = new byte[INITIAL_VALUE_BYTES];
  private boolean positioned;

  FileCursor(RocksIterator iterator, long segmentId, KeyInterval interval) {
    this.iterator = iterator;
    this.segmentId = segmentId;
    this.interval = interval;
  }

  @Override
  public boolean advance() throws RocksDBException {
    if (!positioned) {
      positioned = true;
      seekToStart();
    } else if (interval.reverse()) {
      iterator.prev();
    } else {
      iterator.next();
    }
    if (!iterator.isValid()) {
      iterator.status();
      return false;
    }
    return loadRow();
  }

  private void seekToStart() {
    byte[] bound = interval.reverse() ? Objects.requireNonNull(interval.upper()) : interval.lower();
    byte[] target = RowFormat.createFileKey(segmentId, bound, 0, bound.length);
    if (!interval.reverse()) {
      iterator.seek(target);
      return;
    }
    iterator.seekForPrev(target);
    if (iterator.isValid() && Arrays.equals(iterator.key(), target)) {
      iterator.prev();
    }
  }

  /** Copies the iterator's row, and returns whether it is in the interval. */
  private boolean loadRow() {
    int keyLength = iterator.key(key);
    if (keyLength > key.length) {
      key = iterator.key();
    }
    row.wrapKey(key, RowFormat.SEGMENT_ID_BYTES, keyLength - RowFormat.SEGMENT_ID_BYTES);
    if (RowFormat.getLong(key, 0) != segmentId || !interval.contains(row)) {
      return false;
    }
    int valueLength = iterator.value(value);
    if (valueLength > value.length) {
      value = iterator.value();
    }
    row.wrapValue(value, 0, valueLength);
    return true;
  }

  @Override
  public StoredRow getRow() {
    return row;
  }

  @Override
  public boolean hidesOlderRows() {
    return false;
  }
}
