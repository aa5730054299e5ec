package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import java.util.List;

/**
 * Lists, with a strong read, the producers of inbound links that have a cursor for {@code tableId}.
 * The response is a {@link Response}.
 */
public record InboundProducersRequest(int partition, int tableId) implements PartitionRequest {
  /** The producers, and the version of the answering server's catalog. */
  public record Response(List<ProducerId> producers, long catalogVersion) implements Message {}
}
