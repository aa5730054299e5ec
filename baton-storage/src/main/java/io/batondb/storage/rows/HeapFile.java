package io.batondb.storage.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The contents of a file that exists only on the heap. Not thread-safe. */
final class HeapFile implements RunDirectory.OpenFile {
  private byte[] bytes = {};
  private int sizeBytes;

  @Override
  public long getSize() {
    return sizeBytes;
  }

  @Override
  public void read(ByteBuffer target, long offset) {
    if (offset < sizeBytes) {
      target.put(bytes, (int) offset, Math.min(target.remaining(), sizeBytes - (int) offset));
    }
  }

  @Override
  public int write(ByteBuffer source, long offset) {
    int length = source.remaining();
    sizeBytes = Math.max(sizeBytes, Math.toIntExact(offset + length));
    if (sizeBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(sizeBytes, 2 * bytes.length));
    }
    source.get(bytes, (int) offset, length);
    return length;
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
