package io.batondb.protocol.message;

/**
 * Moves a load's cursor from {@code previous} over a lost chunk that a replay has restored. The
 * leader takes the load and the sequence from the export, so no other chunk can be skipped. The
 * response is a {@link WriteResponse}.
 *
 * @param exportKey the key of the {@link LostRow} that has the {@link LostChunk}
 * @param version the row version of the load
 * @param contentHash the chunk's hash. Only a caller that has read the export or has the chunk
 *     knows it, and such a caller could send the chunk itself.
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
