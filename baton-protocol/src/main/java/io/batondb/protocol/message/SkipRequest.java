package io.batondb.protocol.message;

/**
 * Moves a load's cursor from {@code previous} over a lost chunk that a replay has restored. The
 * leader takes the load, the sequence and the hash from the export, so no other chunk can be
 * skipped. The response is a {@link WriteResponse}.
 *
 * @param exportKey the key of the {@link LostRow} that has the {@link LostChunk}
 * @param version the row version of the load
 */
public record SkipRequest(
    int partition,
    long epoch,
    long catalogVersion,
    int exportTableId,
    byte[] exportKey,
    long version,
    long previous)
    implements PartitionRequest {}
