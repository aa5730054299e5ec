package io.batondb.core.control.status;

/** How many partitions would save a write that is sent to this server. */
public record WriteHealth(int writablePartitionCount, int partitionCount) {
  /** The health of a server that has not read its pair. */
  public static final WriteHealth STARTING = new WriteHealth(0, 0);
}
