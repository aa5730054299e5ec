package io.batondb.core.partition.stream;

import io.batondb.producer.NamedWrite;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import org.jspecify.annotations.Nullable;

/** Decides whether a batch whose sequence is not above its producer's cursor is a retry. */
public final class DuplicateCheck {
  private DuplicateCheck() {}

  /**
   * Returns why {@code batch} must not be acknowledged at stream time {@code timeMillis}, or null.
   * A batch without a content hash is never compared: its producer's library assigns the sequences.
   */
  public static @Nullable BatonException findRefusal(
      CursorTable cursors, Batch batch, long timeMillis) {
    if (batch.attributes().contentHash() == ContentHashes.UNKNOWN) {
      return null;
    }
    boolean hasOtherContent = cursors.hasOtherContent(batch);
    if (batch.producer().kind() != ProducerId.Kind.NAMED) {
      return hasOtherContent
          ? new BatonException(
              ErrorCode.CHUNK_MISMATCH,
              "chunk=" + batch.previous() + " of this load was saved with other content")
          : null;
    }
    if (!hasOtherContent && isVerifiable(cursors, batch, timeMillis)) {
      return null;
    }
    long cursor = Math.max(batch.sequence(), cursors.getSequence(batch.producer(), timeMillis));
    return BatonException.conflict(
        "Baton-Sequence=%d %s, so this request was not applied; send a new write with a sequence above %d, or under a new Baton-Producer, as a producer must that has lost its counter",
        batch.sequence() - NamedWrite.SEQUENCE_OFFSET,
        hasOtherContent
            ? "was used for other content"
            : "is not above the producer's last sequence and cannot be verified as a retry (an earlier attempt may have been applied)",
        cursor - NamedWrite.SEQUENCE_OFFSET);
  }

  /**
   * Later writes keep the cursor of the home partition alive, but not that of the row's partition,
   * which would apply a retry again. So a reservation expires like an idle cursor.
   */
  private static boolean isVerifiable(CursorTable cursors, Batch batch, long timeMillis) {
    Receipt receipt = cursors.findReceipt(0, batch);
    return receipt != null
        && cursors.findContentHash(batch) != ContentHashes.UNKNOWN
        && timeMillis - receipt.version() / 1000 <= ProducerId.Kind.NAMED.getRetentionMillis();
  }
}
