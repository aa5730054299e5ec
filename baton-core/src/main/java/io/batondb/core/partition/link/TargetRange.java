package io.batondb.core.partition.link;

import io.batondb.protocol.schema.RowKeys;

/**
 * The target partitions that one source partition has keys for. Partitions are ranges of the same
 * hash on both sides, so this is a single partition unless the target has more partitions than the
 * source.
 */
record TargetRange(int firstPartition, int size, int targetPartitionCount) {
  static TargetRange forSource(
      int sourcePartition, int sourcePartitionCount, int targetPartitionCount) {
    return new TargetRange(
        sourcePartition * targetPartitionCount / sourcePartitionCount,
        Math.max(1, targetPartitionCount / sourcePartitionCount),
        targetPartitionCount);
  }

  /** Returns the index within this range of the partition of a source key. */
  int getIndex(byte[] data, int keyOffset) {
    return RowKeys.getPartition(data, keyOffset, targetPartitionCount) - firstPartition;
  }
}
