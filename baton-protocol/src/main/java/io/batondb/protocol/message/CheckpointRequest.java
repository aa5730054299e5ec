package io.batondb.protocol.message;

/**
 * Appends a checkpoint to the stream. Every replica of both clusters that applies it keeps a
 * snapshot of the partition at that position, until it is released, replaced or unused for a
 * minute. The response is a {@link WriteResponse} with the position.
 */
public record CheckpointRequest(int partition, long epoch) implements PartitionRequest {}
