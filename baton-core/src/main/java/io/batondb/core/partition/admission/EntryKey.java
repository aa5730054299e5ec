package io.batondb.core.partition.admission;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A row's key in a hash map. It keeps its hash, so that a removal does not read the bytes again. It
 * is comparable, so that keys with one hash share a tree instead of a list.
 */
final class EntryKey implements Comparable<EntryKey> {
  private final byte[] bytes;
  private final int hash;

  EntryKey(byte[] bytes) {
    this.bytes = bytes;
    hash = Arrays.hashCode(bytes);
  }

  byte[] getBytes() {
    return bytes;
  }

  @Override
  public int compareTo(EntryKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntryKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
