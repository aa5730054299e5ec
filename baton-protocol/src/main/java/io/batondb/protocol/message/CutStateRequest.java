package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Reads, with a strong read, a partition's state just after a forced activation. The response is a
 * {@link Response}.
 */
public record CutStateRequest(int partition) implements PartitionRequest {
  /** {@code state} is null if the last activation followed a drain. */
  public record Response(byte @Nullable [] state) implements Message {}
}
