package io.batondb.core.partition.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.ProducerId;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of all producers of one partition.
 *
 * <p>Expiry is a function of the stream's time alone, so admission and every replica of both
 * clusters agree on it, whenever each of them frees the memory.
 */
public final class CursorTable {

  private final CursorSlots slots = new CursorSlots();
  private final Map<ProducerId, long[]> contentHashes = new HashMap<>();
  private ReceiptLog receipts = new ReceiptLog();

  /** The size of {@link #receipts} at which its discarded entries are freed. */
  private int maxEntryCount;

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

  /**
   * Returns the version of each load that has written to {@code tableId} after {@code position}.
   */
  public Map<ProducerId, Long> findLoadVersions(int tableId, long position) {
    return slots
        .streamSlots()
        .filter(slot ->
            slots.getKind(slot) == ProducerId.Kind.LOAD
                && slots.getTableId(slot) == tableId
                && slots.getReceipt(slot, 0).position() > position)
        .boxed()
        .collect(Collectors.toMap(slots::getProducer, slot -> slots.getReceipt(slot, 0).version()));
  }

  /** Returns the receipt that {@code batch} was saved with, if it is still kept. */
  public @Nullable Receipt findReceipt(int partition, Batch batch) {
    int slot = slots.findSlot(batch.producer());
    if (slot == CursorSlots.NONE) {
      return null;
    }
    return slots.getSequence(slot) == batch.sequence()
        ? slots.getReceipt(slot, partition)
        : receipts.findReceipt(slots.getLastEntry(slot), partition, batch.sequence());
  }

  /** Returns whether the sequence of {@code batch} was saved with another content hash. */
  public boolean hasOtherContent(Batch batch) {
    long committedHash = findContentHash(batch);
    return committedHash != 0 && batch.contentHash() != 0 && committedHash != batch.contentHash();
  }

  /** Returns the hash that the sequence of {@code batch} was saved with, or 0 if none is kept. */
  long findContentHash(Batch batch) {
    return ContentHashes.findHash(getContentHashes(batch.producer()), batch);
  }

  private long[] getContentHashes(ProducerId producer) {
    return contentHashes.getOrDefault(producer, ContentHashes.EMPTY);
  }

  /** Speeds up {@link #advance} for {@code batches}. */
  void prefetchCursors(List<Batch> batches) {
    slots.prefetchSlots(batches);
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
      contentHashes.remove(producer);
    }
    if (batch.contentHash() != 0) {
      contentHashes.put(producer, ContentHashes.addHash(getContentHashes(producer), batch));
    }
    slots.setLastEntry(
        slot,
        cursor > Math.max(0, batch.confirmed())
            ? receipts.addReceipt(
                slots.getLastEntry(slot), cursor, slots.getReceipt(slot, 0), batch.confirmed())
            : ReceiptLog.NONE);
    slots.setBatch(slot, batch, epoch, position, timeMillis);
    if (receipts.getEntryCount() > maxEntryCount) {
      compactReceipts();
    }
  }

  /** Frees the discarded receipts. The next limit keeps the cost per write constant. */
  private void compactReceipts() {
    ReceiptLog previous = receipts;
    receipts = new ReceiptLog();
    slots
        .streamSlots()
        .forEach(slot ->
            slots.setLastEntry(
                slot, receipts.addReceipts(previous.getReceipts(slots.getLastEntry(slot)))));
    maxEntryCount = 4 * (receipts.getEntryCount() + slots.getCount());
  }

  /** Frees the cursors that have expired at {@code timeMillis}. */
  void removeExpired(long timeMillis) {
    slots.retainSlots(slot -> !isExpired(slot, slots.getProducer(slot), timeMillis));
    contentHashes.keySet().removeIf(producer -> slots.findSlot(producer) == CursorSlots.NONE);
    compactReceipts();
  }

  private boolean isExpired(int slot, ProducerId producer, long timeMillis) {
    // A client's cursor outlives its id's creation time, so that the id is refused once the cursor
    // is gone.
    long createdAtMillis = producer.kind() == ProducerId.Kind.CLIENT ? producer.high() : 0;
    return timeMillis - Math.max(slots.getUsedAtMillis(slot), createdAtMillis)
        > producer.kind().getRetentionMillis();
  }

  void writeTo(ByteBuf output) {
    slots.writeTo(output, this::findHistory);
  }

  private @Nullable CursorHistory findHistory(int slot) {
    long[] hashes = getContentHashes(slots.getProducer(slot));
    return slots.getLastEntry(slot) == ReceiptLog.NONE && hashes.length == 0
        ? null
        : new CursorHistory(receipts.getReceipts(slots.getLastEntry(slot)), hashes);
  }

  void readFrom(ByteBuf input) {
    slots.readFrom(input, this::restoreHistory);
  }

  private void restoreHistory(CursorHistory history, int slot) {
    slots.setLastEntry(slot, receipts.addReceipts(history.receipts()));
    if (history.contentHashes().length > 0) {
      contentHashes.put(slots.getProducer(slot), history.contentHashes());
    }
  }
}
