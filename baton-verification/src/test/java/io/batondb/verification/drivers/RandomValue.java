package io.batondb.verification.drivers;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import io.batondb.protocol.schema.ColumnType;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** A value as the Java driver writes it. Most are at an edge of their type or of its order. */
record RandomValue(String literal, ByteBuffer bytes) {
  private static final List<String> CHARACTERS =
      List.of("a", "b", "Z", "'", "\0", "\1", "\u007f", "é", "\uFFFD", "\uD83D\uDCE6");
  private static final int ASCII_CHARACTER_COUNT = 7;
  private static final List<Integer> EDGE_BYTES = List.of(0, 1, 0x7f, 0x80, 0xff);
  private static final List<Double> DOUBLES =
      List.of(
          0.0,
          -0.0,
          1.0,
          -1.0,
          0.1,
          -2.5e10,
          Double.MIN_VALUE,
          -Double.MIN_VALUE,
          Double.MAX_VALUE,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);

  static RandomValue draw(ColumnType type, Random random) {
    return switch (type) {
      case TEXT -> encode(TypeCodecs.TEXT, drawText(CHARACTERS, random));
      case ASCII ->
          encode(TypeCodecs.ASCII, drawText(CHARACTERS.subList(0, ASCII_CHARACTER_COUNT), random));
      case BLOB -> encode(TypeCodecs.BLOB, drawBytes(random.nextInt(4), random));
      case BOOLEAN -> encode(TypeCodecs.BOOLEAN, random.nextBoolean());
      case SMALLINT -> encode(TypeCodecs.SMALLINT, (short) drawInteger(Short.SIZE, random));
      case INT -> encode(TypeCodecs.INT, (int) drawInteger(Integer.SIZE, random));
      case BIGINT -> encode(TypeCodecs.BIGINT, drawInteger(Long.SIZE, random));
      case FLOAT -> encode(TypeCodecs.FLOAT, drawElement(DOUBLES, random).floatValue());
      case DOUBLE -> encode(TypeCodecs.DOUBLE, drawElement(DOUBLES, random));
      case TIMESTAMP ->
          encode(
              TypeCodecs.ZONED_TIMESTAMP_UTC,
              Instant.ofEpochMilli(drawInteger(44, random)).atZone(ZoneOffset.UTC));
      case DATE -> encode(TypeCodecs.DATE, LocalDate.ofEpochDay(drawInteger(20, random)));
      case UUID ->
          encode(
              TypeCodecs.UUID, drawUuid(drawElement(List.of(0, 1, 1, 4, 4, 15), random), random));
      case TIMEUUID -> encode(TypeCodecs.TIMEUUID, drawUuid(1, random));
    };
  }

  static <T> T drawElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static <T> RandomValue encode(TypeCodec<T> codec, T value) {
    return new RandomValue(codec.format(value), codec.encode(value, ProtocolVersion.V4));
  }

  private static String drawText(List<String> characters, Random random) {
    var text = new StringBuilder();
    for (int count = random.nextInt(4); count > 0; count--) {
      text.append(drawElement(characters, random));
    }
    return text.toString();
  }

  private static ByteBuffer drawBytes(int length, Random random) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      bytes.put(drawElement(EDGE_BYTES, random).byteValue());
    }
    return bytes.flip();
  }

  private static long drawInteger(int bitCount, Random random) {
    long min = -1L << (bitCount - 1);
    return drawElement(
        List.of(0L, 1L, -1L, 255L, 256L, min, ~min, random.nextLong() >> (Long.SIZE - bitCount)),
        random);
  }

  /** Each field of the time has few values, so that later fields and the last bytes decide too. */
  private static UUID drawUuid(long version, Random random) {
    long high =
        (random.nextInt(3) == 0 ? 0x80000001L << 32 : 0)
            | (random.nextInt(3) == 0 ? 0x8001L << 16 : 0)
            | (random.nextInt(3) == 0 ? 0x801 : 0);
    return new UUID(high | version << 12, drawBytes(Long.BYTES, random).getLong());
  }
}
