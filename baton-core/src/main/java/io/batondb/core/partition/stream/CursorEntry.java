package io.batondb.core.partition.stream;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.wire.Varints;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * The compact encoding of a cursor, and a movable reader of consecutive ones. Numbers are zigzag
 * varints, so a client's cursor takes about 25 bytes. See {@code docs/formats/stream.md}.
 */
final class CursorEntry {
  private final ProducerId.Kind kind;
  private final byte[] data;
  private int offset;
  private int start;
  private int end;
  private long low;
  private long high;
  private long usedAtMillis;

  /** Creates a reader whose first {@link #advance} moves to the entry at {@code firstOffset}. */
  CursorEntry(ProducerId.Kind kind, byte[] data, int firstOffset) {
    this.kind = kind;
    this.data = data;
    end = firstOffset;
  }

  /** Appends {@code cursor} to {@code output}, and overwrites {@code body}. */
  static void writeCursor(Cursor cursor, ByteBuf body, ByteBuf output) {
    body.clear().writeLong(cursor.producer().low());
    Varints.writeSigned(cursor.usedAtMillis(), body);
    Varints.writeSigned(cursor.producer().high() - cursor.usedAtMillis(), body);
    Varints.writeSigned(cursor.tableId(), body);
    Varints.writeSigned(cursor.sequence(), body);
    Varints.writeSigned(cursor.receipt().epoch(), body);
    Varints.writeSigned(cursor.receipt().position(), body);
    Varints.writeSigned(cursor.receipt().version() - cursor.usedAtMillis() * 1000, body);
    CursorHistory history = cursor.history();
    if (history != null) {
      writeNumbers(body, history.receipts());
      writeNumbers(body, history.contentHashes());
    }
    Varints.writeSigned(body.readableBytes(), output);
    output.writeBytes(body);
  }

  private static void writeNumbers(ByteBuf output, long[] values) {
    Varints.writeSigned(values.length, output);
    for (long value : values) {
      Varints.writeSigned(value, output);
    }
  }

  /** Moves to the next entry, and returns false if there is none. */
  boolean advance() {
    if (end == data.length) {
      return false;
    }
    start = end;
    offset = start;
    int length = (int) readNumber();
    end = offset + length;
    for (int index = 0; index < Long.BYTES; index++) {
      low = (low << 8) | (data[offset++] & 0xff);
    }
    usedAtMillis = readNumber();
    high = usedAtMillis + readNumber();
    return true;
  }

  int getOffset() {
    return start;
  }

  int getLength() {
    return end - start;
  }

  long computeHash() {
    return CursorSlots.computeHash(high, low);
  }

  long getIdleSinceMillis() {
    return Cursor.computeIdleSinceMillis(kind, high, usedAtMillis);
  }

  boolean hasProducer(ProducerId producer) {
    return low == producer.low() && high == producer.high();
  }

  /** Decodes the entry. It may be called once per {@link #advance}. */
  Cursor readCursor() {
    return new Cursor(
        new ProducerId(kind, high, low),
        usedAtMillis,
        (int) readNumber(),
        readNumber(),
        new Receipt(readNumber(), 0, readNumber(), readNumber() + usedAtMillis * 1000),
        offset == end ? null : new CursorHistory(readNumbers(), readNumbers()));
  }

  private long[] readNumbers() {
    var values = new long[(int) readNumber()];
    Arrays.setAll(values, _ -> readNumber());
    return values;
  }

  private long readNumber() {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = data[offset++];
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }
}
