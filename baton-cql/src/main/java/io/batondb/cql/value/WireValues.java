package io.batondb.cql.value;

import com.datastax.oss.protocol.internal.ProtocolConstants.DataType;
import com.datastax.oss.protocol.internal.response.result.RawType;
import io.batondb.cql.syntax.CqlException;
import io.batondb.protocol.schema.ColumnType;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the native protocol's serialized values and those of {@link
 * ColumnType#getValueClass}. No method moves the position of a buffer that it is given.
 */
public final class WireValues {
  private static final int UUID_BYTES = 2 * Long.BYTES;

  /** A date is an unsigned number of days, in which this is 1970-01-01. */
  static final long EPOCH_DAY_NUMBER = 1L << 31;

  private WireValues() {}

  public static RawType getRawType(ColumnType type) {
    int id =
        switch (type) {
          case TEXT -> DataType.VARCHAR;
          case ASCII -> DataType.ASCII;
          case BLOB -> DataType.BLOB;
          case BOOLEAN -> DataType.BOOLEAN;
          case SMALLINT -> DataType.SMALLINT;
          case INT -> DataType.INT;
          case BIGINT -> DataType.BIGINT;
          case FLOAT -> DataType.FLOAT;
          case DOUBLE -> DataType.DOUBLE;
          case TIMESTAMP -> DataType.TIMESTAMP;
          case DATE -> DataType.DATE;
          case UUID -> DataType.UUID;
          case TIMEUUID -> DataType.TIMEUUID;
        };
    return Objects.requireNonNull(RawType.PRIMITIVES.get(id));
  }

  /** Serializes {@code value}. A timestamp is rounded down to a millisecond. */
  public static ByteBuffer encode(ColumnType type, Object value) {
    return switch (type) {
      case TEXT, ASCII -> ByteBuffer.wrap(((String) value).getBytes(StandardCharsets.UTF_8));
      case BLOB -> ByteBuffer.wrap((byte[]) value);
      case BOOLEAN -> ByteBuffer.allocate(1).put(0, (byte) ((Boolean) value ? 1 : 0));
      case SMALLINT -> ByteBuffer.allocate(Short.BYTES).putShort(0, (Short) value);
      case INT -> ByteBuffer.allocate(Integer.BYTES).putInt(0, (Integer) value);
      case BIGINT -> ByteBuffer.allocate(Long.BYTES).putLong(0, (Long) value);
      case FLOAT -> ByteBuffer.allocate(Float.BYTES).putFloat(0, (Float) value);
      case DOUBLE -> ByteBuffer.allocate(Double.BYTES).putDouble(0, (Double) value);
      case TIMESTAMP -> encode(ColumnType.BIGINT, ((Instant) value).toEpochMilli());
      case DATE ->
          encode(ColumnType.INT, (int) (((LocalDate) value).toEpochDay() + EPOCH_DAY_NUMBER));
      case UUID, TIMEUUID ->
          ByteBuffer.allocate(UUID_BYTES)
              .putLong(0, ((UUID) value).getMostSignificantBits())
              .putLong(Long.BYTES, ((UUID) value).getLeastSignificantBits());
    };
  }

  /**
   * Returns the value in the remaining bytes of {@code bytes}.
   *
   * @throws CqlException INVALID if they are no value of {@code type}
   */
  public static Object decode(ColumnType type, ByteBuffer bytes) {
    return switch (type) {
      case TEXT -> decodeText(bytes);
      case ASCII -> requireAscii(decodeText(bytes));
      case BLOB -> copyBytes(bytes);
      case BOOLEAN -> toBoolean(bytes.get(findStart(type, bytes, 1)));
      case SMALLINT -> bytes.getShort(findStart(type, bytes, Short.BYTES));
      case INT -> bytes.getInt(findStart(type, bytes, Integer.BYTES));
      case BIGINT -> bytes.getLong(findStart(type, bytes, Long.BYTES));
      case FLOAT -> bytes.getFloat(findStart(type, bytes, Float.BYTES));
      case DOUBLE -> bytes.getDouble(findStart(type, bytes, Double.BYTES));
      case TIMESTAMP -> toTimestamp(bytes.getLong(findStart(type, bytes, Long.BYTES)));
      case DATE ->
          LocalDate.ofEpochDay(
              Integer.toUnsignedLong(bytes.getInt(findStart(type, bytes, Integer.BYTES)))
                  - EPOCH_DAY_NUMBER);
      case UUID, TIMEUUID -> {
        int start = findStart(type, bytes, UUID_BYTES);
        yield requireVersion(
            type, new UUID(bytes.getLong(start), bytes.getLong(start + Long.BYTES)));
      }
    };
  }

  /** Returns the elements of a serialized list, or throws INVALID. */
  public static List<@Nullable ByteBuffer> splitList(ByteBuffer bytes) {
    ByteBuffer input = bytes.duplicate();
    int count = readLength(input);
    List<@Nullable ByteBuffer> elements = splitTuple(input);
    if (elements.size() != count) {
      throw CqlException.invalid(
          "the list declares %d elements, and has %d", count, elements.size());
    }
    return elements;
  }

  /** Returns the elements of a serialized tuple, or throws INVALID. */
  public static List<@Nullable ByteBuffer> splitTuple(ByteBuffer bytes) {
    ByteBuffer input = bytes.duplicate();
    var elements = new ArrayList<@Nullable ByteBuffer>();
    while (input.hasRemaining()) {
      int length = readLength(input);
      if (length > input.remaining()) {
        throw CqlException.invalid(
            "an element declares %d bytes, but only %d follow", length, input.remaining());
      }
      if (elements.size() == Character.MAX_VALUE) {
        throw CqlException.invalid("the value has more than %d elements", elements.size());
      }
      elements.add(length < 0 ? null : input.slice(input.position(), length));
      input.position(input.position() + Math.max(0, length));
    }
    return elements;
  }

  private static int readLength(ByteBuffer input) {
    if (input.remaining() < Integer.BYTES) {
      throw CqlException.invalid(
          "a list or tuple ends after %d bytes of a length", input.remaining());
    }
    return input.getInt();
  }

  /** Cassandra keeps any other byte, also as a partition key of its own. */
  private static boolean toBoolean(byte value) {
    if (value != 0 && value != 1) {
      throw CqlException.unsupported("a boolean whose byte is neither 0 nor 1, such as " + value);
    }
    return value == 1;
  }

  /** A stored timestamp has microseconds in 64 bits. */
  static Instant toTimestamp(long millis) {
    if (millis > Long.MAX_VALUE / 1000 || millis < Long.MIN_VALUE / 1000) {
      throw CqlException.unsupported(
          "a timestamp more than 292,000 years from 1970, such as " + millis);
    }
    return Instant.ofEpochMilli(millis);
  }

  static String requireAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= 0x80) {
        throw CqlException.invalid("the character at index=%d is outside ASCII", index);
      }
    }
    return text;
  }

  static UUID requireVersion(ColumnType type, UUID uuid) {
    if (type == ColumnType.TIMEUUID && uuid.version() != 1) {
      throw CqlException.invalid("%s has version %d, and a timeuuid needs 1", uuid, uuid.version());
    }
    return uuid;
  }

  private static int findStart(ColumnType type, ByteBuffer bytes, int width) {
    if (bytes.remaining() == width) {
      return bytes.position();
    }
    throw bytes.hasRemaining()
        ? CqlException.invalid("the value has %d bytes, expected %d", bytes.remaining(), width)
        : CqlException.unsupported("an empty value of type " + type);
  }

  private static byte[] copyBytes(ByteBuffer bytes) {
    var copy = new byte[bytes.remaining()];
    bytes.get(bytes.position(), copy);
    return copy;
  }

  /** The constructor is much faster than a strict decoder, and marks each error with U+FFFD. */
  private static String decodeText(ByteBuffer bytes) {
    String text =
        bytes.hasArray()
            ? new String(
                bytes.array(),
                bytes.arrayOffset() + bytes.position(),
                bytes.remaining(),
                StandardCharsets.UTF_8)
            : new String(copyBytes(bytes), StandardCharsets.UTF_8);
    try {
      return text.indexOf('\uFFFD') < 0
          ? text
          : StandardCharsets.UTF_8.newDecoder().decode(bytes.duplicate()).toString();
    } catch (CharacterCodingException malformed) {
      throw CqlException.invalid("the value of %d bytes is not UTF-8", bytes.remaining());
    }
  }
}
