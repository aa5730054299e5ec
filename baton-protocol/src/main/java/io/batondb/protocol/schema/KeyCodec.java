package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Frames the key columns as {@link RowKeys} describes. A text or blob has each {@code 00} escaped
 * as {@code 00 FF} and ends with {@code 00 01}, so a value sorts before its extensions whatever
 * column follows. The only column of a partition key needs no escapes. A descending column has all
 * these bytes inverted.
 */
final class KeyCodec {
  private static final byte ESCAPED_ZERO = (byte) 0xff;
  private static final byte TERMINATOR = 1;

  private final Column[] columns;
  private final int[] indexes;
  private final int partitionColumnCount;
  private final boolean[] descending;

  KeyCodec(RowLayout layout) {
    indexes = layout.keyIndexes;
    partitionColumnCount = layout.partitionColumnCount;
    descending = layout.descending;
    columns = layout.getColumns(indexes).toArray(new Column[0]);
  }

  /** Encodes the first {@code columnCount} key columns of {@code values}, a whole row's array. */
  byte[] encode(@Nullable Object[] values, int columnCount) {
    byte[][] fields = new byte[columnCount][];
    long length = Short.BYTES;
    for (int position = 0; position < columnCount; position++) {
      Object value = values[indexes[position]];
      if (value == null) {
        throw BatonException.invalid("key column %s is missing or null", columns[position].name());
      }
      fields[position] = FieldCodec.encode(columns[position], value, true);
      length += isEscaped(position) ? getEscapedLength(fields[position]) : fields[position].length;
    }
    validateLength(length);
    ByteBuffer key = ByteBuffer.allocate((int) length).putShort((short) 0);
    for (int position = 0; position < columnCount; position++) {
      int start = key.position();
      if (isEscaped(position)) {
        putEscaped(fields[position], key);
      } else {
        key.put(fields[position]);
      }
      if (descending[position]) {
        invertBytes(key.array(), start, key.position());
      } else if (position == partitionColumnCount - 1) {
        key.putShort(0, (short) (key.position() - Short.BYTES));
      }
    }
    return key.array();
  }

  /**
   * Validates the key in {@code data[start, end)}.
   *
   * @param values receives the decoded columns, unless it is null
   */
  void parse(byte[] data, int start, int end, @Nullable Object @Nullable [] values) {
    parseColumns(data, start, end, values, columns.length);
  }

  /** The point before the keys that start with {@code sortValues}, or after them. */
  record Bound(List<Object> sortValues, boolean isAfter) {}

  /**
   * Decodes a key that may lack its last sort key columns, or the {@link RowKeys#findSuccessor
   * successor} of one. If {@code bound} is both, the two meanings select the same rows.
   */
  Bound decodeBound(byte[] bound, int tableColumnCount) {
    try {
      return decodeBound(bound, tableColumnCount, /* isAfter= */ false);
    } catch (BatonException malformed) {
      // A successor lacks the bytes FF that the key has ended with.
      int last = bound.length - 1;
      for (int padding = 0; bound[last] != 0 && padding < UuidFields.WIDTH; padding++) {
        byte[] prefix = Arrays.copyOf(bound, bound.length + padding);
        prefix[last]--;
        Arrays.fill(prefix, bound.length, prefix.length, (byte) 0xff);
        try {
          return decodeBound(prefix, tableColumnCount, /* isAfter= */ true);
        } catch (BatonException stillMalformed) {
          malformed.addSuppressed(stillMalformed);
        }
      }
      throw malformed;
    }
  }

  private Bound decodeBound(byte[] prefix, int tableColumnCount, boolean isAfter) {
    List<Object> values = decodePrefix(prefix, tableColumnCount);
    return new Bound(values.subList(partitionColumnCount, values.size()), isAfter);
  }

  /**
   * Returns the values of {@code prefix}, which is a key that may lack its last sort key columns.
   */
  List<Object> decodePrefix(byte[] prefix, int tableColumnCount) {
    @Nullable Object[] values = new Object[tableColumnCount];
    parseColumns(prefix, 0, prefix.length, values, partitionColumnCount);
    return Arrays.stream(indexes)
        .<@Nullable Object>mapToObj(index -> values[index])
        .filter(Objects::nonNull)
        .toList();
  }

  private void parseColumns(
      byte[] data, int start, int end, @Nullable Object @Nullable [] values, int minColumnCount) {
    validateLength(end - start);
    if (end - start < Short.BYTES
        || RangeKeys.isRangeKey(data, start)
        || RowKeys.getPrefixLength(data, start) > end - start) {
      throw createMalformedError(0);
    }
    int prefixEnd = start + RowKeys.getPrefixLength(data, start);
    int offset = start + Short.BYTES;
    for (int position = 0;
        position < columns.length && (position < minColumnCount || offset < end);
        position++) {
      if (descending[position]) {
        byte[] ascending = Arrays.copyOfRange(data, offset, end);
        invertBytes(ascending, 0, ascending.length);
        offset += parseColumn(position, ascending, 0, ascending.length, values);
      } else {
        offset =
            parseColumn(
                position, data, offset, position < partitionColumnCount ? prefixEnd : end, values);
      }
      if (position == partitionColumnCount - 1 && offset != prefixEnd) {
        throw createMalformedError(position);
      }
    }
    if (offset != end) {
      throw BatonException.invalid(
          "malformed key: %d bytes follow the last key column", end - offset);
    }
  }

  /** Returns the end of the ascending column at {@code start}. */
  private int parseColumn(
      int position, byte[] data, int start, int end, @Nullable Object @Nullable [] values) {
    if (isEscaped(position)) {
      return parseEscaped(position, data, start, end, values);
    }
    ColumnType type = columns[position].type();
    int length = isWholePartitionKey(position) ? end - start : FieldCodec.getWidth(type);
    if (length > end - start || !FieldCodec.isValid(type, data, start, start + length, true)) {
      throw createMalformedError(position);
    }
    if (values != null) {
      values[indexes[position]] = FieldCodec.decode(type, data, start, start + length);
    }
    return start + length;
  }

  private static void invertBytes(byte[] data, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      data[offset] = (byte) ~data[offset];
    }
  }

  private boolean isWholePartitionKey(int position) {
    return position == 0 && partitionColumnCount == 1;
  }

  private int parseEscaped(
      int position, byte[] data, int start, int end, @Nullable Object @Nullable [] values) {
    ColumnType type = columns[position].type();
    ByteBuffer field = values == null ? null : ByteBuffer.allocate(end - start);
    int offset = start;
    // A zero byte is a whole UTF-8 character, so the segments between zeros are valid on their own.
    while (true) {
      int zero = offset;
      while (zero < end && data[zero] != 0) {
        zero++;
      }
      if (zero + 1 >= end
          || (data[zero + 1] != TERMINATOR && data[zero + 1] != ESCAPED_ZERO)
          || !FieldCodec.isValid(type, data, offset, zero, true)) {
        throw createMalformedError(position);
      }
      if (field != null) {
        field.put(data, offset, zero + 1 - offset);
      }
      offset = zero + 2;
      if (data[zero + 1] == TERMINATOR) {
        break;
      }
    }
    if (values != null && field != null) {
      values[indexes[position]] = FieldCodec.decode(type, field.array(), 0, field.position() - 1);
    }
    return offset;
  }

  private boolean isEscaped(int position) {
    return !isWholePartitionKey(position)
        && FieldCodec.getWidth(columns[position].type()) == FieldCodec.VARIABLE_WIDTH;
  }

  private static long getEscapedLength(byte[] field) {
    long length = field.length + 2L;
    for (byte value : field) {
      length += value == 0 ? 1 : 0;
    }
    return length;
  }

  private static void putEscaped(byte[] field, ByteBuffer key) {
    for (byte value : field) {
      key.put(value);
      if (value == 0) {
        key.put(ESCAPED_ZERO);
      }
    }
    key.put((byte) 0).put(TERMINATOR);
  }

  private void validateLength(long length) {
    if (length > Limits.MAX_KEY_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "key columns %s encode to %d bytes, above the limit of %d"
              .formatted(
                  Arrays.stream(columns).map(Column::name).toList(), length, Limits.MAX_KEY_BYTES));
    }
  }

  private BatonException createMalformedError(int position) {
    return BatonException.invalid(
        "malformed key: column %s is not a canonical %s",
        columns[position].name(), columns[position].type());
  }

  /** Returns the bigint or timestamp at {@code position} in the valid key at {@code start}. */
  long readLong(int position, byte[] data, int start) {
    boolean isSortColumn = position >= partitionColumnCount;
    int offset = start + (isSortColumn ? RowKeys.getPrefixLength(data, start) : Short.BYTES);
    for (int skipped = isSortColumn ? partitionColumnCount : 0; skipped < position; skipped++) {
      if (isEscaped(skipped)) {
        int mask = descending[skipped] ? -1 : 0;
        while ((data[offset] ^ mask) != 0 || (data[offset + 1] ^ mask) != TERMINATOR) {
          offset++;
        }
        offset += 2;
      } else {
        offset += FieldCodec.getWidth(columns[skipped].type());
      }
    }
    long value = FieldCodec.decodeLong(data, offset);
    return descending[position] ? ~value : value;
  }
}
