package io.batondb.protocol.wire;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the fields of binary messages. Every length is checked against the remaining bytes before
 * anything is allocated. Readers copy, and throw a {@link RuntimeException} on malformed input.
 */
public final class WireFields {
  private WireFields() {}

  public static void writeBytes(byte[] value, ByteBuf buffer) {
    buffer.writeInt(value.length).writeBytes(value);
  }

  public static byte[] readBytes(ByteBuf buffer) {
    byte[] value = new byte[readLength(buffer)];
    buffer.readBytes(value);
    return value;
  }

  public static void writeString(String value, ByteBuf buffer) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8), buffer);
  }

  public static String readString(ByteBuf buffer) {
    return new String(readBytes(buffer), StandardCharsets.UTF_8);
  }

  public static <T> void writeNullable(
      @Nullable T value, ByteBuf buffer, BiConsumer<T, ByteBuf> writer) {
    buffer.writeBoolean(value != null);
    if (value != null) {
      writer.accept(value, buffer);
    }
  }

  public static <T> @Nullable T readNullable(ByteBuf buffer, Function<ByteBuf, T> reader) {
    return buffer.readBoolean() ? reader.apply(buffer) : null;
  }

  public static <T> void writeList(
      Collection<T> values, ByteBuf buffer, BiConsumer<T, ByteBuf> writer) {
    buffer.writeInt(values.size());
    for (T value : values) {
      writer.accept(value, buffer);
    }
  }

  /** Reads a list whose elements take at least one byte each. */
  public static <T> List<T> readList(ByteBuf buffer, Function<ByteBuf, T> reader) {
    var values = new ArrayList<T>();
    for (int remaining = readLength(buffer); remaining > 0; remaining--) {
      values.add(reader.apply(buffer));
    }
    return Collections.unmodifiableList(values);
  }

  public static void writeEnum(Enum<?> value, ByteBuf buffer) {
    buffer.writeByte(value.ordinal());
  }

  /** Reads an ordinal and returns its element of {@code constants}. */
  public static <E extends Enum<E>> E readEnum(ByteBuf buffer, E[] constants) {
    int ordinal = buffer.readUnsignedByte();
    if (ordinal >= constants.length) {
      throw BatonException.invalid(
          "ordinal=%d is not a %s", ordinal, constants[0].getDeclaringClass().getSimpleName());
    }
    return constants[ordinal];
  }

  /** Reads a 32-bit length or count that is at most the number of bytes after it. */
  public static int readLength(ByteBuf buffer) {
    int length = buffer.readInt();
    if (length < 0 || length > buffer.readableBytes()) {
      throw BatonException.invalid(
          "length=%d must be from 0 to the %d remaining bytes", length, buffer.readableBytes());
    }
    return length;
  }

  public static void writeRows(RowBlock rows, ByteBuf buffer) {
    buffer
        .writeInt(rows.rowCount())
        .writeInt(rows.length())
        .writeBytes(rows.data(), rows.offset(), rows.length());
  }

  public static RowBlock readRows(ByteBuf buffer) {
    int rowCount = readLength(buffer);
    byte[] data = readBytes(buffer);
    return new RowBlock(data, 0, data.length, rowCount);
  }

  /** The rows come last, so that the buffer grows once, to its final size. */
  public static void writePage(RowPage page, ByteBuf buffer) {
    writeNullable(page.lastKey(), buffer, WireFields::writeBytes);
    writeRows(page.rows(), buffer);
  }

  public static RowPage readPage(ByteBuf buffer) {
    byte[] lastKey = readNullable(buffer, WireFields::readBytes);
    return new RowPage(readRows(buffer), lastKey);
  }
}
