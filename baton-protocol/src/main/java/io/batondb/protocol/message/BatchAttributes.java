package io.batondb.protocol.message;

/**
 * What a producer states about a batch beside its rows. An absent field is 0. Each kind of producer
 * has one factory, and may set only the fields of that factory.
 *
 * @param contentHash the hash of a load's whole chunk, or of a named producer's table and row. The
 *     partition keeps it, and compares it with that of every duplicate.
 * @param loadVersion the version of all rows of a load
 * @param previousDigest the {@link ChunkDigests digest} of the load's chunks before this one, which
 *     is appended only after the same chunks
 * @param sourceBranchId the branch of an inbound link's source stream at the batch's sequence
 * @param sourceTimeMicros the source time that an inbound link has reached, in a batch without rows
 */
public record BatchAttributes(
    long contentHash,
    long loadVersion,
    long previousDigest,
    long sourceBranchId,
    long sourceTimeMicros) {
  /** Those of a client. */
  public static final BatchAttributes NONE = new BatchAttributes(0, 0, 0, 0, 0);

  public static BatchAttributes forNamedWrite(long contentHash) {
    return new BatchAttributes(contentHash, 0, 0, 0, 0);
  }

  public static BatchAttributes forChunk(long loadVersion, long contentHash, long previousDigest) {
    return new BatchAttributes(contentHash, loadVersion, previousDigest, 0, 0);
  }

  /** Returns those of a chunk that may follow any earlier chunks. */
  public static BatchAttributes forChunk(long loadVersion, long contentHash) {
    return forChunk(loadVersion, contentHash, ChunkDigests.UNKNOWN);
  }

  public static BatchAttributes forLink(long sourceBranchId, long sourceTimeMicros) {
    return new BatchAttributes(0, 0, 0, sourceBranchId, sourceTimeMicros);
  }

  /** Returns these attributes without the fields that {@code kind} may not set. */
  public BatchAttributes restrictTo(ProducerId.Kind kind) {
    return switch (kind) {
      case CLIENT -> NONE;
      case NAMED -> forNamedWrite(contentHash);
      case LOAD -> forChunk(loadVersion, contentHash, previousDigest);
      case INBOUND -> forLink(sourceBranchId, sourceTimeMicros);
    };
  }
}
