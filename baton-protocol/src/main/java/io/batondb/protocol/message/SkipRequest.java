package io.batondb.protocol.message;

/**
 * Moves a load's cursor from {@code previous} over a lost chunk that a replay has restored. The
 * leader takes the load and the sequence from the export, and checks that it has the rows. The
 * response is a {@link WriteResponse}.
 *
 * @param exportKey the key of the {@link LostRow} that has the {@link LostChunk}
 * @param version the row version of the load
 * @param contentHash the chunk's hash
 */
public record SkipRequest(
    int partition,
    long epoch,
    long catalogVersion,
    int exportTableId,
    byte[] exportKey,
    long version,
    long contentHash,
    long previous)
    implements PartitionRequest {}
