package io.batondb.core.partition.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.ProducerId;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one producer's cursor.
 *
 * @param receipt that of the last batch, with partition 0
 */
public record Cursor(
    ProducerId producer,
    long usedAtMillis,
    int tableId,
    long sequence,
    Receipt receipt,
    @Nullable CursorHistory history) {

  /**
   * Returns the time from which a cursor counts as idle. A client's cursor outlives its id's
   * creation time, so that the id is refused once the cursor is gone.
   */
  static long computeIdleSinceMillis(ProducerId.Kind kind, long high, long usedAtMillis) {
    return kind == ProducerId.Kind.CLIENT
        ? Math.max(ClientGeneration.getCreationMillis(high), usedAtMillis)
        : usedAtMillis;
  }

  /**
   * Returns the digest of a load's chunks, or the source's branch id in an inbound link's last
   * batch. It is 0 if unknown.
   */
  public long computeDigest() {
    if (history == null || history.contentHashes().length == 0) {
      return ContentHashes.UNKNOWN;
    }
    return producer.kind() == ProducerId.Kind.LOAD
        ? ChunkHashes.computeDigest(history.contentHashes(), sequence)
        : history.contentHashes()[0];
  }

  /**
   * Returns the epoch of a load's last batch, or 0 if that may be a replay's skip. A skip discards
   * all earlier receipts, and a chunk keeps that of its predecessor.
   */
  public long findChunkEpoch() {
    return history != null && history.receipts().length > 0 ? receipt.epoch() : 0;
  }

  /** Returns the lowest sequence of a load from which a duplicate is compared by its hash. */
  public long findFirstHashedSequence() {
    return ChunkHashes.findFirstHashedSequence(
        history == null ? ContentHashes.EMPTY : history.contentHashes(), sequence);
  }

  /**
   * Returns whether a cursor that was used at {@code usedAtMillis} is gone at {@code timeMillis}.
   */
  public static boolean isExpired(ProducerId producer, long usedAtMillis, long timeMillis) {
    return timeMillis - computeIdleSinceMillis(producer.kind(), producer.high(), usedAtMillis)
        > producer.kind().getRetentionMillis();
  }

  long getIdleSinceMillis() {
    return computeIdleSinceMillis(producer.kind(), producer.high(), usedAtMillis);
  }
}
