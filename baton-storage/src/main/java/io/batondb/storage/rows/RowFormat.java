package io.batondb.storage.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a row in memory.
 *
 * <p>The key is the <em>ordered key</em>: the hash of the partition key, then the row key. The
 * value is the version, the position, the kind and the row's value, so that of two values of one
 * key the bytewise greater wins.
 */
final class RowFormat {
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
}
