package io.batondb.storage.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a row in RocksDB.
 *
 * <p>The key is the segment id and the <em>ordered key</em>: the hash of the partition key, then
 * the row key. The value is the version, the position, the kind and the row's value, so that of two
 * values of one key the bytewise greater wins.
 */
final class RowFormat {
  static final int SEGMENT_ID_BYTES = Long.BYTES;
  static final int HASH_BYTES = Long.BYTES;

  static final int KIND_OFFSET = 2 * Long.BYTES;
  static final int VALUE_HEADER_BYTES = KIND_OFFSET + 1;

  static final byte KIND_PUT = 0;
  static final byte KIND_TOMBSTONE = 1;

  /** Hides every earlier mutation of its key. It exists only in write buffers. */
  static final byte KIND_REMOVAL = -1;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private RowFormat() {}

  static int getInt(byte[] data, int offset) {
    return (int) INTS.get(data, offset);
  }

  static long getLong(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  static void putLong(byte[] data, int offset, long value) {
    LONGS.set(data, offset, value);
  }

  /**
   * Writes a value's header. Inverting the sign bit makes the byte order of versions their signed
   * order.
   */
  static void putValueHeader(byte[] data, int offset, long version, long position, byte kind) {
    putLong(data, offset, version ^ Long.MIN_VALUE);
    putLong(data, offset + Long.BYTES, position);
    data[offset + KIND_OFFSET] = kind;
  }

  static long getVersion(byte[] data, int valueOffset) {
    return getLong(data, valueOffset) ^ Long.MIN_VALUE;
  }

  /** Returns the RocksDB key for the ordered key in {@code data[offset, offset + length)}. */
  static byte[] createFileKey(long segmentId, byte[] data, int offset, int length) {
    byte[] key = new byte[SEGMENT_ID_BYTES + length];
    putLong(key, 0, segmentId);
    System.arraycopy(data, offset, key, SEGMENT_ID_BYTES, length);
    return key;
  }

  /** Returns a key above all keys of lower segments and not above any key of {@code segmentId}. */
  static byte[] createSegmentStart(long segmentId) {
    return createFileKey(segmentId, new byte[HASH_BYTES], 0, HASH_BYTES);
  }
}
