package io.batondb.protocol.message;

import io.batondb.protocol.Feature;

/**
 * Asks a replica to forward {@code request} to the partition's leader, and to return the leader's
 * response. It needs the permission of {@code request}.
 *
 * @param hedged whether another attempt is in flight, so that a busy server may refuse this one,
 *     and the metrics do not count it
 * @param direct whether the receiver is taken for the leader, and so must not forward the request
 */
public record RelayRequest(boolean hedged, boolean direct, Relayable request)
    implements DataRequest {
  @Override
  public Feature getFeature() {
    return request.getFeature();
  }

  /** A request that is safe to duplicate, and that depends on no state of its connection. */
  public sealed interface Relayable extends PartitionRequest
      permits WriteRequest, ReadRequest, CursorRequest {
    /** Returns the size of the rows or keys in the request. */
    default int countPayloadBytes() {
      return 0;
    }
  }
}
