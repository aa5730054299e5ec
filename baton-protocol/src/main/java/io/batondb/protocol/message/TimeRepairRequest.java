package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * Starts the repair of a partition whose stream time is in the future, unless it needs none or one
 * is running. The response is a {@link Response}.
 */
public record TimeRepairRequest(int partition) implements PartitionRequest {
  /** {@code repairing} is false once the partition has no time or version in the future. */
  public record Response(boolean repairing) implements Message {}
}
