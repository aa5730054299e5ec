package io.batondb.protocol.schema;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Operations on encoded row keys that need no schema.
 *
 * <p>A row key is the length of the partition key (15 bits, big-endian, after a bit for {@link
 * RangeKeys}), the partition key, and the sort key columns in an encoding whose unsigned byte order
 * is their sort order.
 */
public final class RowKeys {
  private static final int LENGTH_BYTES = 2;

  private RowKeys() {}

  /**
   * Returns the length of the part of the key at {@code offset} that all rows of its partition key
   * share.
   */
  public static int getPrefixLength(byte[] data, int offset) {
    return LENGTH_BYTES + (((data[offset] & 0x7f) << 8) | (data[offset + 1] & 0xff));
  }

  /**
   * Returns the shortest bound above all keys that start with {@code prefix}, and below the other
   * higher keys. It is null if the partition key has no higher key.
   */
  static byte @Nullable [] findSuccessor(byte[] prefix) {
    for (int last = prefix.length - 1; last >= getPrefixLength(prefix, 0); last--) {
      if (prefix[last] != (byte) 0xff) {
        byte[] successor = Arrays.copyOf(prefix, last + 1);
        successor[last]++;
        return successor;
      }
    }
    return null;
  }

  /**
   * Returns the hash of the partition key: FNV-1a with the SplitMix64 finalizer. Part of the
   * storage format.
   */
  public static long hashPartitionKey(byte[] data, int offset) {
    return mixBits(computeHashState(data, offset));
  }

  /** Returns the hash of the partition key before its finalizer, which is {@link #mixBits}. */
  public static long computeHashState(byte[] data, int offset) {
    long state = 0xcbf29ce484222325L;
    int end = offset + getPrefixLength(data, offset);
    for (int index = offset + LENGTH_BYTES; index < end; index++) {
      state = extendHashState(state, data[index]);
    }
    return state;
  }

  /** Returns the state of the partition key that has {@code nextByte} appended. */
  public static long extendHashState(long state, byte nextByte) {
    return (state ^ (nextByte & 0xff)) * 0x100000001b3L;
  }

  /**
   * Returns the partition of the key at {@code offset}: the high bits of its hash, so a partition
   * is a hash range.
   */
  public static int getPartition(byte[] data, int offset, int partitionCount) {
    return getPartitionOfHash(hashPartitionKey(data, offset), partitionCount);
  }

  public static int getPartitionOfHash(long hash, int partitionCount) {
    return (int) (((hash >>> 32) * partitionCount) >>> 32);
  }

  /** The SplitMix64 finalizer: a bijection in which every input bit affects every output bit. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
