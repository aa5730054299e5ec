package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/** A gateway's question for how long it may pass on the acknowledgements of a server. */
public record LeaseRequest() implements Message {
  /**
   * For {@code remainingNanos} from this response, no forced failover can lose a write of {@code
   * minEpoch} or later that the server has acknowledged.
   */
  public record Response(long remainingNanos, long minEpoch) implements Message {}
}
