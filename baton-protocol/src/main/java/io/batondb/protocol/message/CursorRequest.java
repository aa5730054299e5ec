package io.batondb.protocol.message;

/**
 * Reads a producer's cursor: strong on the Active, or stale on the Standby to learn how far
 * replication has come. The response is a {@link CursorResponse}.
 */
public record CursorRequest(int partition, ProducerId producer, Consistency consistency)
    implements RelayRequest.Relayable {}
