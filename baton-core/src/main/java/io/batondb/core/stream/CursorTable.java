package io.batondb.core.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of all producers of one partition.
 *
 * <p>Expiry is a function of the stream's time alone, so admission and every replica of both
 * clusters agree on it, whenever each of them frees the memory.
 */
public final class CursorTable {
  private final CursorSlots slots = new CursorSlots();
  private final Map<ProducerId, CursorHistory> histories = new HashMap<>();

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
    return getSequence(slots.findSlot(producer), producer, timeMillis);
  }

  private long getSequence(int slot, ProducerId producer, long timeMillis) {
    return slot == CursorSlots.NONE || isExpired(slot, producer, timeMillis)
        ? 0
        : slots.getSequence(slot);
  }

  public int getCount(ProducerId.Kind kind) {
    return slots.getCount(kind);
  }

  /**
   * Returns the version that the slowest inbound link of {@code tableId} has reached, or {@link
   * Long#MAX_VALUE} if it has none. A link in a backfill has reached 0, because its rows come in
   * the order of their keys.
   */
  public long getOldestInboundVersion(int tableId, long timeMillis) {
    return slots
        .streamSlots()
        .filter(slot ->
            slots.getKind(slot) == ProducerId.Kind.INBOUND
                && slots.getTableId(slot) == tableId
                && !isExpired(slot, slots.getProducer(slot), timeMillis))
        .mapToLong(slot ->
            LinkSequence.isComplete(slots.getSequence(slot))
                ? slots.getReceipt(slot, 0).version()
                : 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the receipt that {@code batch} was saved with, if it is still kept. */
  public @Nullable Receipt findReceipt(int partition, Batch batch) {
    int slot = slots.findSlot(batch.producer());
    if (slot != CursorSlots.NONE && slots.getSequence(slot) == batch.sequence()) {
      return slots.getReceipt(slot, partition);
    }
    CursorHistory history = histories.get(batch.producer());
    return history == null ? null : history.findReceipt(partition, batch.sequence());
  }

  /** Returns whether the sequence of {@code batch} was saved with another content hash. */
  public boolean hasOtherContent(Batch batch) {
    CursorHistory history = histories.get(batch.producer());
    long savedHash = history == null ? 0 : history.getContentHash(batch.sequence());
    return savedHash != 0 && batch.contentHash() != 0 && savedHash != batch.contentHash();
  }

  /**
   * Records {@code batch} as saved at {@code position}.
   *
   * @throws IllegalStateException if it does not continue its producer's cursor
   */
  void advance(Batch batch, long epoch, long position, long timeMillis) {
    ProducerId producer = batch.producer();
    int slot = slots.findSlot(producer);
    long cursor = getSequence(slot, producer, timeMillis);
    if (!isNextBatch(batch, cursor)) {
      throw new IllegalStateException(
          "previous=%d, sequence=%d at position=%d does not continue cursor=%d of %s"
              .formatted(batch.previous(), batch.sequence(), position, cursor, producer));
    }
    if (slot == CursorSlots.NONE) {
      slot = slots.addSlot(producer);
    } else if (cursor == 0) {
      histories.remove(producer);
    }
    boolean hasHistory =
        (slots.hasHistory(slot) || cursor > batch.confirmed() || batch.contentHash() != 0)
            && updateHistory(slot, cursor, batch);
    slots.setBatch(slot, batch, epoch, position, timeMillis, hasHistory);
  }

  /**
   * Moves the receipt of {@code cursor} to the history unless {@code batch} confirms it, and
   * returns whether a history remains.
   */
  private boolean updateHistory(int slot, long cursor, Batch batch) {
    CursorHistory history = histories.computeIfAbsent(batch.producer(), _ -> new CursorHistory());
    history.discardReceipts(batch.confirmed());
    if (cursor > Math.max(0, batch.confirmed())) {
      history.addReceipt(cursor, slots.getReceipt(slot, 0));
    }
    if (batch.contentHash() != 0) {
      history.setContentHash(batch.sequence(), batch.contentHash());
    }
    if (history.isEmpty()) {
      histories.remove(batch.producer());
    }
    return !history.isEmpty();
  }

  /** Frees the cursors that have expired at {@code timeMillis}. */
  void removeExpired(long timeMillis) {
    slots.retainSlots(slot -> !isExpired(slot, slots.getProducer(slot), timeMillis));
    histories.keySet().removeIf(producer -> slots.findSlot(producer) == CursorSlots.NONE);
  }

  private boolean isExpired(int slot, ProducerId producer, long timeMillis) {
    // A client's cursor outlives its id's creation time, so that the id is refused once the cursor
    // is gone.
    long createdAtMillis = producer.kind() == ProducerId.Kind.CLIENT ? producer.high() : 0;
    return timeMillis - Math.max(slots.getUsedAtMillis(slot), createdAtMillis)
        > getRetentionMillis(producer.kind());
  }

  void writeTo(ByteBuf output) {
    slots.writeTo(
        output,
        slot -> Objects.requireNonNull(histories.get(slots.getProducer(slot))).writeTo(output));
  }

  void readFrom(ByteBuf input) {
    slots.readFrom(
        input, slot -> histories.put(slots.getProducer(slot), CursorHistory.readFrom(input)));
  }
}
