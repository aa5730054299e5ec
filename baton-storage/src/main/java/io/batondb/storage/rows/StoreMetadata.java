package io.batondb.storage.rows;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * The records of the default column family.
 *
 * @param openCount how often the store has been opened; the upper half of new segment ids
 * @param states all states when loaded; the changed states when written, with an empty array for a
 *     deletion
 */
record StoreMetadata(int openCount, List<SegmentEntry> segments, Map<Integer, byte[]> states) {
  static final int FORMAT_VERSION = 2;

  private static final int HEADER_RECORD = 0;
  private static final int STATE_RECORD = 1;
  private static final int SEGMENT_ENTRY_BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** Cursors normally take at most a third of the heap, and buffers and queues need about half. */
  private static final int MIN_HEAP_PER_STATE_BYTE = 2;

  record SegmentEntry(int keyspace, int tableId, long segmentId) {}

  long getFirstSegmentId() {
    return (long) openCount << Integer.SIZE;
  }

  private static byte[] createKey(int recordType, int number) {
    return ByteBuffer.allocate(TableWriter.PREFIX_BYTES)
        .putLong(0)
        .putInt(recordType)
        .putInt(number)
        .array();
  }

  /** Returns whether {@code key} is the first key of the metadata. */
  static boolean isHeaderKey(byte[] key) {
    return Arrays.equals(key, createKey(HEADER_RECORD, 0));
  }

  /**
   * Reads the metadata through {@code iterator}, which must be in total order.
   *
   * @throws IOException if the format version is not supported, or if the states do not fit into
   *     {@code heapBytes}
   */
  static StoreMetadata load(RocksIterator iterator, Path directory, long heapBytes)
      throws IOException, RocksDBException {
    iterator.seekToFirst();
    iterator.status();
    if (!iterator.isValid()) {
      return new StoreMetadata(0, List.of(), Map.of());
    }
    if (!isHeaderKey(iterator.key())) {
      throw new CorruptRowStoreException(directory, "the header record is missing", null);
    }
    ByteBuffer header = ByteBuffer.wrap(iterator.value());
    int formatVersion = header.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "the row store in directory=%s has formatVersion=%d, expected %d; run the release that wrote it"
              .formatted(directory, formatVersion, FORMAT_VERSION));
    }
    int openCount = header.getInt();
    List<SegmentEntry> segments = new ArrayList<>();
    while (header.hasRemaining()) {
      segments.add(new SegmentEntry(header.getInt(), header.getInt(), header.getLong()));
    }
    return new StoreMetadata(openCount, segments, loadStates(iterator, directory, heapBytes));
  }

  private static Map<Integer, byte[]> loadStates(
      RocksIterator iterator, Path directory, long heapBytes) throws IOException, RocksDBException {
    long stateBytes = 0;
    Map<Integer, byte[]> states = new HashMap<>();
    for (iterator.seek(createKey(STATE_RECORD, 0)); iterator.isValid(); iterator.next()) {
      ByteBuffer key = ByteBuffer.wrap(iterator.key());
      if (key.getLong() != 0 || key.getInt() != STATE_RECORD) {
        break;
      }
      byte[] state = iterator.value();
      stateBytes += state.length;
      if (stateBytes * MIN_HEAP_PER_STATE_BYTE <= heapBytes) {
        states.put(key.getInt(), state);
      }
    }
    iterator.status();
    StateSegment.requireHeap(stateBytes, directory, heapBytes);
    return states;
  }

  void writeTo(TableWriter writer) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(2 * Integer.BYTES + segments.size() * SEGMENT_ENTRY_BYTES);
    header.putInt(FORMAT_VERSION).putInt(openCount);
    segments.forEach(entry ->
        header.putInt(entry.keyspace()).putInt(entry.tableId()).putLong(entry.segmentId()));
    writer.addEntry(TableWriter.Operation.PUT, createKey(HEADER_RECORD, 0), header.array());
    for (var state :
        states.entrySet().stream()
            .sorted(Map.Entry.comparingByKey(Integer::compareUnsigned))
            .toList()) {
      byte[] key = createKey(STATE_RECORD, state.getKey());
      if (state.getValue().length == 0) {
        writer.addDelete(key);
      } else {
        writer.addEntry(TableWriter.Operation.PUT, key, state.getValue());
      }
    }
  }
}
