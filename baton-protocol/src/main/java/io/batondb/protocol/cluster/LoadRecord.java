package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.batondb.protocol.BatonException;
import org.jspecify.annotations.Nullable;

/**
 * A bulk load, as stored in the role store.
 *
 * @param rowVersion the version of every row of the load
 * @param chunkCount the number of the last chunk once the load is complete, else null
 * @param cancelled whether servers refuse the load's chunks; a complete load is never cancelled
 * @param endedAtMillis when the load was completed or cancelled, or 0 if that is not recorded
 * @param openedEpoch no chunk was saved in an earlier epoch; 0 if that is not known
 * @param digest the digest of the chunks of a complete load, or 0 if that is not recorded
 * @param hashVersion {@link #TREE_HASH_VERSION}, or 0 if an earlier release has opened the load, so
 *     that a chunk's hash is the checksum of its rows
 */
public record LoadRecord(
    int tableId,
    String loadId,
    long rowVersion,
    long openedAtMillis,
    @Nullable Long chunkCount,
    boolean cancelled,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long endedAtMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long openedEpoch,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long digest,
    int hashVersion) {
  /** A chunk's hash is the root of a hash tree over its parts, which each partition checks. */
  public static final int TREE_HASH_VERSION = 1;

  /** Creates a record without the optional fields. */
  public LoadRecord(
      int tableId,
      String loadId,
      long rowVersion,
      long openedAtMillis,
      @Nullable Long chunkCount,
      boolean cancelled) {
    this(
        tableId,
        loadId,
        rowVersion,
        openedAtMillis,
        chunkCount,
        cancelled,
        0,
        0,
        0,
        TREE_HASH_VERSION);
  }

  /** Creates the record of an open load. */
  public LoadRecord(int tableId, String loadId, long rowVersion, long openedAtMillis) {
    this(tableId, loadId, rowVersion, openedAtMillis, null, false);
  }

  /** Returns the record of the complete load, or throws CONFLICT if it has ended in another way. */
  public LoadRecord complete(long finalChunkCount) {
    return complete(finalChunkCount, 0);
  }

  /** Like {@link #complete(long)}, and records the digest of the chunks. */
  public LoadRecord complete(long finalChunkCount, long finalDigest) {
    requireNotCancelled();
    if (chunkCount != null && chunkCount != finalChunkCount) {
      throw BatonException.conflict(
          "loadId=%s was completed with chunkCount=%d, not %d",
          loadId, chunkCount, finalChunkCount);
    }
    return new LoadRecord(
        tableId,
        loadId,
        rowVersion,
        openedAtMillis,
        finalChunkCount,
        false,
        0,
        openedEpoch,
        finalDigest,
        hashVersion);
  }

  /** Returns the record of the cancelled load, or throws CONFLICT if it is complete. */
  public LoadRecord cancel() {
    if (chunkCount != null) {
      throw BatonException.conflict(
          "loadId=%s is already complete with chunkCount=%d", loadId, chunkCount);
    }
    return new LoadRecord(
        tableId, loadId, rowVersion, openedAtMillis, null, true, 0, openedEpoch, 0, hashVersion);
  }

  public LoadRecord withEndTime(long timeMillis) {
    return new LoadRecord(
        tableId,
        loadId,
        rowVersion,
        openedAtMillis,
        chunkCount,
        cancelled,
        timeMillis,
        openedEpoch,
        digest,
        hashVersion);
  }

  public LoadRecord withOpenedEpoch(long epoch) {
    return new LoadRecord(
        tableId,
        loadId,
        rowVersion,
        openedAtMillis,
        chunkCount,
        cancelled,
        endedAtMillis,
        epoch,
        digest,
        hashVersion);
  }

  /** Returns whether the load is complete or cancelled, after which its record never changes. */
  public boolean hasEnded() {
    return cancelled || chunkCount != null;
  }

  /** Throws CONFLICT if the load is cancelled, or complete without {@code chunkNumber}. */
  public void requireAccepted(long chunkNumber) {
    requireNotCancelled();
    if (chunkCount != null && chunkNumber > chunkCount) {
      throw BatonException.conflict(
          "loadId=%s is complete with chunkCount=%d, so it cannot take chunk=%d",
          loadId, chunkCount, chunkNumber);
    }
  }

  private void requireNotCancelled() {
    if (cancelled) {
      throw BatonException.conflict("loadId=%s was cancelled; use another id", loadId);
    }
  }
}
