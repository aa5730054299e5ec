package io.batondb.core.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of all producers of one partition.
 *
 * <p>Expiry is a function of the stream's time alone, so admission and every replica of both
 * clusters agree on it, whenever each of them frees the memory.
 */
public final class CursorTable {
  private static final ProducerId.Kind[] KINDS = ProducerId.Kind.values();

  private final Map<ProducerId, Cursor> cursors = new LinkedHashMap<>();
  private final int[] countsByKind = new int[KINDS.length];

  /** Returns how long the cursor of an idle producer is kept. */
  public static long getRetentionMillis(ProducerId.Kind kind) {
    return switch (kind) {
      case CLIENT -> TimeUnit.HOURS.toMillis(1);
      case NAMED -> TimeUnit.DAYS.toMillis(1);
      case LOAD, INBOUND -> TimeUnit.DAYS.toMillis(30);
    };
  }

  /** Returns whether {@code batch} is the next one after {@code cursor}. */
  public static boolean isNextBatch(Batch batch, long cursor) {
    return batch.sequence() > cursor
        && (batch.previous() == cursor || batch.previous() == Batch.ANY_PREVIOUS);
  }

  /**
   * Returns the last saved sequence of {@code producer} at stream time {@code timeMillis}, or 0.
   */
  public long getSequence(ProducerId producer, long timeMillis) {
    Cursor cursor = cursors.get(producer);
    return cursor == null || isExpired(producer, cursor, timeMillis) ? 0 : cursor.getSequence();
  }

  public int getCount(ProducerId.Kind kind) {
    return countsByKind[kind.ordinal()];
  }

  /**
   * Returns the version that the slowest inbound link of {@code tableId} has reached, or {@link
   * Long#MAX_VALUE} if it has none.
   */
  public long getOldestInboundVersion(int tableId, long timeMillis) {
    return cursors.entrySet().stream()
        .filter(entry ->
            entry.getKey().kind() == ProducerId.Kind.INBOUND
                && entry.getValue().getTableId() == tableId
                && !isExpired(entry.getKey(), entry.getValue(), timeMillis))
        .mapToLong(entry -> entry.getValue().getVersion())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the receipt that {@code batch} was saved with, if it is still kept. */
  public @Nullable Receipt findReceipt(int partition, Batch batch) {
    Cursor cursor = cursors.get(batch.producer());
    return cursor == null ? null : cursor.findReceipt(partition, batch.sequence());
  }

  /** Returns whether the sequence of {@code batch} was saved with another content hash. */
  public boolean hasOtherContent(Batch batch) {
    Cursor cursor = cursors.get(batch.producer());
    long savedHash = cursor == null ? 0 : cursor.getContentHash(batch.sequence());
    return savedHash != 0 && batch.contentHash() != 0 && savedHash != batch.contentHash();
  }

  /**
   * Records {@code batch} as saved at {@code position}.
   *
   * @throws IllegalStateException if it does not continue its producer's cursor
   */
  void advance(Batch batch, long epoch, long position, long timeMillis) {
    ProducerId producer = batch.producer();
    Cursor cursor = cursors.get(producer);
    if (cursor == null || isExpired(producer, cursor, timeMillis)) {
      cursor = new Cursor();
      putCursor(producer, cursor);
    }
    if (!isNextBatch(batch, cursor.getSequence())) {
      throw new IllegalStateException(
          "previous=%d, sequence=%d at position=%d does not continue cursor=%d of %s"
              .formatted(
                  batch.previous(), batch.sequence(), position, cursor.getSequence(), producer));
    }
    cursor.advance(batch, epoch, position, timeMillis);
  }

  private void putCursor(ProducerId producer, Cursor cursor) {
    if (cursors.put(producer, cursor) == null) {
      countsByKind[producer.kind().ordinal()]++;
    }
  }

  /** Frees the cursors that have expired at {@code timeMillis}. */
  void removeExpired(long timeMillis) {
    cursors.entrySet().removeIf(entry -> isExpired(entry.getKey(), entry.getValue(), timeMillis));
    Arrays.fill(countsByKind, 0);
    cursors.keySet().forEach(producer -> countsByKind[producer.kind().ordinal()]++);
  }

  private static boolean isExpired(ProducerId producer, Cursor cursor, long timeMillis) {
    // A client's cursor outlives its id's creation time, so that the id is refused once the cursor
    // is gone.
    long createdAtMillis = producer.kind() == ProducerId.Kind.CLIENT ? producer.high() : 0;
    return timeMillis - Math.max(cursor.getUsedAtMillis(), createdAtMillis)
        > getRetentionMillis(producer.kind());
  }

  void writeTo(ByteBuf output) {
    output.writeInt(cursors.size());
    cursors.forEach((producer, cursor) -> {
      output
          .writeByte(producer.kind().ordinal())
          .writeLong(producer.high())
          .writeLong(producer.low());
      cursor.writeTo(output);
    });
  }

  void readFrom(ByteBuf input) {
    for (int count = input.readInt(); count > 0; count--) {
      putCursor(
          new ProducerId(KINDS[input.readByte()], input.readLong(), input.readLong()),
          Cursor.readFrom(input));
    }
  }
}
