package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
 * @param updates empty, or one for each row in the request of a client or a named producer. The
 *     rows then have distinct keys.
 * @param decisions only in the stream, in the result of a request with {@code updates}
 * @param hashPath only in the request of a load: the {@link ChunkTree#getPath path} from the rows
 *     to {@code contentHash}
 * @param rowWidth the {@link RowCodec#getRowWidth width} of a schema of the table. In a client's
 *     request, the puts stand for partial writes of all its columns, and are refused with CONFLICT
 *     if the table has more. In the stream, it announces that rows may have that many.
 */
public record BatchAttributes(
    long contentHash,
    long loadVersion,
    long previousDigest,
    long sourceBranchId,
    long sourceTimeMicros,
    List<RowUpdate> updates,
    @Nullable Decisions decisions,
    List<Long> hashPath,
    int rowWidth) {
  /** Those of a client's plain write. */
  public static final BatchAttributes NONE = new BatchAttributes(0, 0, 0, 0, 0);

  public BatchAttributes(
      long contentHash,
      long loadVersion,
      long previousDigest,
      long sourceBranchId,
      long sourceTimeMicros) {
    this(
        contentHash,
        loadVersion,
        previousDigest,
        sourceBranchId,
        sourceTimeMicros,
        List.of(),
        null,
        List.of(),
        0);
  }

  public BatchAttributes withRowWidth(int width) {
    return width == rowWidth
        ? this
        : new BatchAttributes(
            contentHash,
            loadVersion,
            previousDigest,
            sourceBranchId,
            sourceTimeMicros,
            updates,
            decisions,
            hashPath,
            width);
  }

  /** Returns the attributes of a load's chunk with {@code nextPath}. */
  public BatchAttributes withHashPath(List<Long> nextPath) {
    return nextPath.equals(hashPath)
        ? this
        : new BatchAttributes(
            contentHash, loadVersion, previousDigest, 0, 0, List.of(), null, nextPath, 0);
  }

  /** Returns the attributes of a client or a named producer with {@code nextUpdates}. */
  public BatchAttributes withUpdates(List<RowUpdate> nextUpdates) {
    return nextUpdates.isEmpty()
        ? this
        : new BatchAttributes(contentHash, 0, 0, 0, 0, nextUpdates, null, List.of(), 0);
  }

  /** Returns the attributes with which the result of {@link #updates} is appended. */
  public BatchAttributes withDecisions(Decisions nextDecisions) {
    return new BatchAttributes(contentHash, 0, 0, 0, 0, List.of(), nextDecisions, List.of(), 0);
  }

  /** Returns whether any of {@link #updates} has a condition. */
  public boolean hasCondition() {
    for (RowUpdate update : updates) {
      if (update.condition().isRestrictive()) {
        return true;
      }
    }
    return false;
  }

  /** Returns what has produced the rows of a batch in the stream. */
  public UpdateKind getUpdateKind() {
    if (decisions == null) {
      return UpdateKind.NONE;
    }
    return decisions.conditional() ? UpdateKind.CONDITIONAL : UpdateKind.PARTIAL;
  }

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
      case CLIENT -> NONE.withRowWidth(rowWidth).withUpdates(updates);
      case NAMED -> forNamedWrite(contentHash).withUpdates(updates);
      case LOAD -> forChunk(loadVersion, contentHash, previousDigest).withHashPath(hashPath);
      case INBOUND -> forLink(sourceBranchId, sourceTimeMicros);
    };
  }
}
