package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.RowKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Stores the checkpointed states as the rows of a segment, so that a checkpoint writes only those
 * that have changed. A row's version is the number of its flush.
 */
final class StateSegment {
  static final long ID = 0;

  /** Versions only rise, so a tombstone can be dropped together with the rows that it hides. */
  static final Retention RETENTION = new Retention(null, 0, Long.MAX_VALUE);

  /** Cursors normally take at most a third of the heap, and buffers and queues need about half. */
  private static final int MIN_HEAP_PER_STATE_BYTE = 2;

  private static final int STATE_KEY_OFFSET = RowFormat.HASH_BYTES + Short.BYTES;

  private StateSegment() {}

  private static byte[] createOrderedKey(int stateKey) {
    byte[] key =
        ByteBuffer.allocate(STATE_KEY_OFFSET + Integer.BYTES)
            .putLong(0)
            .putShort((short) Integer.BYTES)
            .putInt(stateKey)
            .array();
    RowFormat.putLong(key, 0, RowKeys.hashPartitionKey(key, RowFormat.HASH_BYTES));
    return key;
  }

  /** Writes at least one state. An empty one is a deletion. */
  static Run writeStates(RunWriter writer, Map<Integer, byte[]> states, long sequence)
      throws IOException {
    writer.startRun(FrameCodec.Compression.LZ4);
    var row = new StoredRow();
    for (byte[] key :
        states.keySet().stream()
            .map(StateSegment::createOrderedKey)
            .sorted(Arrays::compareUnsigned)
            .toList()) {
      byte[] state = states.getOrDefault(RowFormat.getInt(key, STATE_KEY_OFFSET), new byte[0]);
      byte[] value = new byte[RowFormat.VALUE_HEADER_BYTES + state.length];
      RowFormat.putValueHeader(
          value, 0, sequence, 0, state.length == 0 ? RowFormat.KIND_TOMBSTONE : RowFormat.KIND_PUT);
      System.arraycopy(state, 0, value, RowFormat.VALUE_HEADER_BYTES, state.length);
      row.wrapKey(key, 0, key.length);
      row.wrapValue(value, 0, value.length);
      writer.addRow(row);
    }
    return writer.finishRun(RunDescriptor.Label.forFlush(sequence, false, 0));
  }

  /**
   * Reads all states.
   *
   * @throws IOException if they do not fit into {@code heapBytes}
   */
  static Map<Integer, byte[]> readStates(RunView view, Path directory, long heapBytes)
      throws IOException {
    var states = new Collector(heapBytes);
    for (RunView.Cursor cursor = view.openCursor(KeyInterval.ALL, RETENTION); cursor.advance(); ) {
      StoredRow row = cursor.getRow();
      if (row.getKind() == RowFormat.KIND_PUT) {
        states.addState(
            RowFormat.getInt(row.copyOrderedKey(), STATE_KEY_OFFSET),
            Arrays.copyOfRange(
                row.getValueData(),
                row.getValueOffset() + RowFormat.VALUE_HEADER_BYTES,
                row.getValueOffset() + row.getValueLength()));
      }
    }
    return states.getStates(directory);
  }

  /** Collects states while they fit into the heap, and then only counts their size. */
  static final class Collector {
    private final Map<Integer, byte[]> states = new HashMap<>();
    private final long heapBytes;
    private long stateBytes;

    Collector(long heapBytes) {
      this.heapBytes = heapBytes;
    }

    void addState(int stateKey, byte[] state) {
      stateBytes += state.length;
      if (stateBytes * MIN_HEAP_PER_STATE_BYTE <= heapBytes) {
        states.put(stateKey, state);
      }
    }

    Map<Integer, byte[]> getStates(Path directory) throws IOException {
      long minHeapBytes = stateBytes * MIN_HEAP_PER_STATE_BYTE;
      if (minHeapBytes > heapBytes) {
        // Some collectors report up to a ninth less than -Xmx.
        throw new IOException(
            "the producers' cursors in directory=%s take stateBytes=%d, which is too much for heapBytes=%d. Start the server with BATON_JAVA_OPTIONS=-Xmx%dm or more; its data is intact"
                .formatted(
                    directory, stateBytes, heapBytes, Math.ceilDiv(minHeapBytes * 9 / 8, 1 << 20)));
      }
      return states;
    }
  }
}
