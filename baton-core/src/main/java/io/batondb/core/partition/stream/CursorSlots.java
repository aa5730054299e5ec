package io.batondb.core.partition.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowKeys;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing table of cursors in one array. Every replica looks up a cursor for every
 * write, among thousands, so a cursor takes 72 adjacent bytes instead of four objects. A slot is an
 * offset into the array, and is valid until the next {@link #addSlot} or {@link #retainSlots}.
 */
final class CursorSlots {
  static final int NONE = -1;

  private static final ProducerId.Kind[] KINDS = ProducerId.Kind.values();
  private static final int HIGH = 0;
  private static final int LOW = 1;

  /**
   * The table id in the upper half, and the kind's ordinal plus one in the lowest byte; 0 if free.
   * The encoding adds the history flag.
   */
  private static final int FLAGS = 2;

  private static final int SEQUENCE = 3;
  private static final int USED_AT_MILLIS = 4;
  private static final int EPOCH = 5;
  private static final int POSITION = 6;
  private static final int VERSION = 7;
  private static final int ENCODED_LONGS = 8;

  /** The last entry in the {@link ReceiptLog}. */
  private static final int LAST_ENTRY = 8;

  private static final int SLOT_LONGS = 9;
  private static final int KIND_MASK = 0xff;
  private static final int HISTORY_FLAG = 0x100;
  private static final int MIN_SLOT_COUNT = 8;

  private final int[] countsByKind = new int[KINDS.length];
  private long[] values = new long[MIN_SLOT_COUNT * SLOT_LONGS];
  private int slotMask = MIN_SLOT_COUNT - 1;
  private int usedCount;

  /** Keeps the compiler from eliminating the loads of {@link #prefetchSlots}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /**
   * Loads the slots of {@code records} in a loop that is short enough for the misses to overlap.
   */
  void prefetchSlots(List<StreamRecord> records) {
    int batchCount = 0;
    for (StreamRecord record : records) {
      batchCount += record.getBatches().size();
    }
    var slots = new int[batchCount];
    int index = 0;
    for (StreamRecord record : records) {
      for (Batch batch : record.getBatches()) {
        slots[index++] = getFirstSlot(batch.producer().high(), batch.producer().low());
      }
    }
    long sum = 0;
    for (int slot : slots) {
      sum += values[slot] + values[slot + SLOT_LONGS - 1];
    }
    prefetchedSum = sum;
  }

  private int getFirstSlot(long high, long low) {
    return ((int) computeHash(high, low) & slotMask) * SLOT_LONGS;
  }

  /** Saved {@link CursorBlock blocks} are in the order of this hash, so it must not change. */
  static long computeHash(long high, long low) {
    return RowKeys.mixBits(high * 31 + low);
  }

  long getHeapBytes() {
    return (long) values.length * Long.BYTES;
  }

  int findSlot(ProducerId producer) {
    int slot = probeSlot(producer.high(), producer.low(), producer.kind().ordinal() + 1);
    return values[slot + FLAGS] == 0 ? NONE : slot;
  }

  /** Returns the slot that has the key, or the free one in which it belongs. */
  private int probeSlot(long high, long low, long kindTag) {
    int slot = getFirstSlot(high, low);
    while (values[slot + FLAGS] != 0
        && (values[slot + LOW] != low
            || values[slot + HIGH] != high
            || (values[slot + FLAGS] & KIND_MASK) != kindTag)) {
      slot = slot + SLOT_LONGS == values.length ? 0 : slot + SLOT_LONGS;
    }
    return slot;
  }

  /** Adds a cursor for {@code producer}, which must have none. */
  int addSlot(ProducerId producer) {
    var fields = new long[SLOT_LONGS];
    fields[HIGH] = producer.high();
    fields[LOW] = producer.low();
    fields[FLAGS] = producer.kind().ordinal() + 1L;
    return insertSlot(fields, 0);
  }

  private int insertSlot(long[] source, int offset) {
    if (usedCount * 2 >= values.length / SLOT_LONGS) {
      rebuildSlots(values.length * 2, streamSlots().toArray());
    }
    int slot =
        probeSlot(source[offset + HIGH], source[offset + LOW], source[offset + FLAGS] & KIND_MASK);
    System.arraycopy(source, offset, values, slot, SLOT_LONGS);
    usedCount++;
    countsByKind[getKind(slot).ordinal()]++;
    return slot;
  }

  void retainSlots(IntPredicate filter) {
    int[] slots = streamSlots().filter(filter).toArray();
    if (slots.length < usedCount) {
      rebuildSlots(
          Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(slots.length) * 4) * SLOT_LONGS, slots);
    }
  }

  private void rebuildSlots(int length, int[] slots) {
    long[] previous = values;
    values = new long[length];
    slotMask = length / SLOT_LONGS - 1;
    usedCount = 0;
    Arrays.fill(countsByKind, 0);
    for (int slot : slots) {
      insertSlot(previous, slot);
    }
  }

  IntStream streamSlots() {
    return IntStream.range(0, values.length / SLOT_LONGS)
        .map(index -> index * SLOT_LONGS)
        .filter(slot -> values[slot + FLAGS] != 0);
  }

  int getCount() {
    return usedCount;
  }

  int getCount(ProducerId.Kind kind) {
    return countsByKind[kind.ordinal()];
  }

  /** Makes {@code batch} the last one of the cursor. */
  void setBatch(int slot, Batch batch, long epoch, long position, long timeMillis) {
    values[slot + FLAGS] = (long) batch.tableId() << 32 | (values[slot + FLAGS] & KIND_MASK);
    values[slot + SEQUENCE] = batch.sequence();
    values[slot + USED_AT_MILLIS] = timeMillis;
    values[slot + EPOCH] = epoch;
    values[slot + POSITION] = position;
    values[slot + VERSION] = batch.version();
  }

  /** Adds {@code cursor} without its history. Its producer must have none. */
  int addCursor(Cursor cursor) {
    int slot = addSlot(cursor.producer());
    values[slot + FLAGS] |= (long) cursor.tableId() << 32;
    values[slot + SEQUENCE] = cursor.sequence();
    values[slot + USED_AT_MILLIS] = cursor.usedAtMillis();
    values[slot + EPOCH] = cursor.receipt().epoch();
    values[slot + POSITION] = cursor.receipt().position();
    values[slot + VERSION] = cursor.receipt().version();
    return slot;
  }

  Cursor copyCursor(int slot, @Nullable CursorHistory history) {
    return new Cursor(
        getProducer(slot),
        values[slot + USED_AT_MILLIS],
        getTableId(slot),
        getSequence(slot),
        getReceipt(slot, 0),
        history);
  }

  ProducerId getProducer(int slot) {
    return new ProducerId(getKind(slot), values[slot + HIGH], values[slot + LOW]);
  }

  ProducerId.Kind getKind(int slot) {
    return KINDS[(int) (values[slot + FLAGS] & KIND_MASK) - 1];
  }

  int getTableId(int slot) {
    return (int) (values[slot + FLAGS] >>> 32);
  }

  int getLastEntry(int slot) {
    return (int) values[slot + LAST_ENTRY];
  }

  void setLastEntry(int slot, int entry) {
    values[slot + LAST_ENTRY] = entry;
  }

  long getSequence(int slot) {
    return values[slot + SEQUENCE];
  }

  long getIdleSinceMillis(int slot) {
    return Cursor.computeIdleSinceMillis(
        getKind(slot), values[slot + HIGH], values[slot + USED_AT_MILLIS]);
  }

  Receipt getReceipt(int slot, int partition) {
    return new Receipt(
        values[slot + EPOCH], partition, values[slot + POSITION], values[slot + VERSION]);
  }

  /** Writes each cursor, followed by its history if it has one. */
  void writeTo(ByteBuf output, IntFunction<@Nullable CursorHistory> findHistory) {
    output.writeInt(usedCount).ensureWritable(usedCount * ENCODED_LONGS * Long.BYTES);
    streamSlots().forEach(slot -> writeSlot(output, slot, findHistory.apply(slot)));
  }

  private void writeSlot(ByteBuf output, int slot, @Nullable CursorHistory history) {
    for (int field = 0; field < ENCODED_LONGS; field++) {
      output.writeLong(
          values[slot + field] | (field == FLAGS && history != null ? HISTORY_FLAG : 0));
    }
    if (history != null) {
      history.writeTo(output);
    }
  }

  void readFrom(ByteBuf input, ObjIntConsumer<CursorHistory> restoreHistory) {
    int count = input.readInt();
    rebuildSlots(
        Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(count) * 4) * SLOT_LONGS, new int[0]);
    var fields = new long[SLOT_LONGS];
    for (int index = 0; index < count; index++) {
      Arrays.setAll(fields, field -> field < ENCODED_LONGS ? input.readLong() : 0);
      boolean hasHistory = (fields[FLAGS] & HISTORY_FLAG) != 0;
      fields[FLAGS] &= ~HISTORY_FLAG;
      int slot = insertSlot(fields, 0);
      if (hasHistory) {
        restoreHistory.accept(CursorHistory.readFrom(input), slot);
      }
    }
  }
}
