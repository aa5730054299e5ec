package io.batondb.storage.rows.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing byte array with the integer encodings of RocksDB, which are little-endian. */
final class ByteSink {
  private static final int MAX_VARINT_BYTES = 10;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] data = new byte[64];
  private int length;

  /** Returns the backing array, which is valid until the next append. */
  byte[] getData() {
    return data;
  }

  int getLength() {
    return length;
  }

  /** Truncates the content, or extends it over bytes that {@link #reserveBytes} has reserved. */
  void setLength(int nextLength) {
    length = nextLength;
  }

  void reserveBytes(int byteCount) {
    if (data.length - length < byteCount) {
      data = Arrays.copyOf(data, Math.max(2 * data.length, Math.addExact(length, byteCount)));
    }
  }

  ByteSink appendByte(int value) {
    reserveBytes(1);
    data[length++] = (byte) value;
    return this;
  }

  ByteSink appendBytes(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, data, length, byteCount);
    length += byteCount;
    return this;
  }

  ByteSink appendBytes(ByteSink source) {
    return appendBytes(source.data, 0, source.length);
  }

  ByteSink appendText(String text) {
    return appendBytes(text.getBytes(StandardCharsets.US_ASCII), 0, text.length());
  }

  ByteSink appendInt(int value) {
    reserveBytes(Integer.BYTES);
    INTS.set(data, length, value);
    length += Integer.BYTES;
    return this;
  }

  ByteSink appendLong(long value) {
    return appendInt((int) value).appendInt((int) (value >>> Integer.SIZE));
  }

  /** Appends {@code value}, which is not negative, in groups of 7 bits. */
  ByteSink appendVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remainder = value;
    for (; remainder >= 0x80; remainder >>>= 7) {
      data[length++] = (byte) (remainder | 0x80);
    }
    data[length++] = (byte) remainder;
    return this;
  }

  int getInt(int offset) {
    return (int) INTS.get(data, offset);
  }
}
