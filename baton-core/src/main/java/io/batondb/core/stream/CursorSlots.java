package io.batondb.core.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowKeys;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * An open-addressing table of cursors in one array. Every replica looks up a cursor for every
 * write, among thousands, so a cursor takes one cache line instead of four objects. A slot is an
 * offset into the array, and is valid until the next {@link #addSlot} or {@link #retainSlots}.
 */
final class CursorSlots {
  static final int NONE = -1;

  private static final ProducerId.Kind[] KINDS = ProducerId.Kind.values();
  private static final int HIGH = 0;
  private static final int LOW = 1;

  /**
   * The table id in the upper half, then the history flag, and the kind's ordinal plus one in the
   * lowest byte; 0 if free.
   */
  private static final int FLAGS = 2;

  private static final int SEQUENCE = 3;
  private static final int USED_AT_MILLIS = 4;
  private static final int EPOCH = 5;
  private static final int POSITION = 6;
  private static final int VERSION = 7;
  private static final int SLOT_LONGS = 8;
  private static final int KIND_MASK = 0xff;
  private static final int HISTORY_FLAG = 0x100;
  private static final int MIN_SLOT_COUNT = 8;

  private final int[] countsByKind = new int[KINDS.length];
  private long[] values = new long[MIN_SLOT_COUNT * SLOT_LONGS];
  private int usedCount;

  int findSlot(ProducerId producer) {
    int slot = probeSlot(producer.high(), producer.low(), producer.kind().ordinal() + 1);
    return values[slot + FLAGS] == 0 ? NONE : slot;
  }

  /** Returns the slot that has the key, or the free one in which it belongs. */
  private int probeSlot(long high, long low, long kindTag) {
    int mask = values.length - 1;
    int slot = (int) RowKeys.mixBits(high * 31 + low) * SLOT_LONGS & mask;
    while (values[slot + FLAGS] != 0
        && (values[slot + LOW] != low
            || values[slot + HIGH] != high
            || (values[slot + FLAGS] & KIND_MASK) != kindTag)) {
      slot = (slot + SLOT_LONGS) & mask;
    }
    return slot;
  }

  /** Adds a cursor for {@code producer}, which must have none. */
  int addSlot(ProducerId producer) {
    return insertSlot(
        new long[] {producer.high(), producer.low(), producer.kind().ordinal() + 1, 0, 0, 0, 0, 0},
        0);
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

  int getCount(ProducerId.Kind kind) {
    return countsByKind[kind.ordinal()];
  }

  /** Makes {@code batch} the last one of the cursor. */
  void setBatch(
      int slot, Batch batch, long epoch, long position, long timeMillis, boolean hasHistory) {
    values[slot + FLAGS] =
        (long) batch.tableId() << 32
            | (hasHistory ? HISTORY_FLAG : 0)
            | (values[slot + FLAGS] & KIND_MASK);
    values[slot + SEQUENCE] = batch.sequence();
    values[slot + USED_AT_MILLIS] = timeMillis;
    values[slot + EPOCH] = epoch;
    values[slot + POSITION] = position;
    values[slot + VERSION] = batch.version();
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

  boolean hasHistory(int slot) {
    return (values[slot + FLAGS] & HISTORY_FLAG) != 0;
  }

  long getSequence(int slot) {
    return values[slot + SEQUENCE];
  }

  long getUsedAtMillis(int slot) {
    return values[slot + USED_AT_MILLIS];
  }

  Receipt getReceipt(int slot, int partition) {
    return new Receipt(
        values[slot + EPOCH], partition, values[slot + POSITION], values[slot + VERSION]);
  }

  /**
   * Writes each cursor, followed by whatever {@code writeHistory} writes for a slot that has a
   * history.
   */
  void writeTo(ByteBuf output, IntConsumer writeHistory) {
    output.writeInt(usedCount).ensureWritable(usedCount * SLOT_LONGS * Long.BYTES);
    streamSlots()
        .forEach(slot -> {
          for (int field = 0; field < SLOT_LONGS; field++) {
            output.writeLong(values[slot + field]);
          }
          if (hasHistory(slot)) {
            writeHistory.accept(slot);
          }
        });
  }

  void readFrom(ByteBuf input, IntConsumer readHistory) {
    int count = input.readInt();
    rebuildSlots(
        Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(count) * 4) * SLOT_LONGS, new int[0]);
    var fields = new long[SLOT_LONGS];
    for (int index = 0; index < count; index++) {
      Arrays.setAll(fields, _ -> input.readLong());
      int slot = insertSlot(fields, 0);
      if (hasHistory(slot)) {
        readHistory.accept(slot);
      }
    }
  }
}
