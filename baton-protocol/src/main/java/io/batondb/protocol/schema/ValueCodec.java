package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frames the non-key columns, in schema order. Each is a LEB128 header, 0 for null or else the
 * field's length plus one, and the field. Trailing nulls are omitted, so appending a column changes
 * no stored value.
 */
final class ValueCodec {
  private static final int MAX_HEADER_BITS = 28;

  private final Column[] columns;
  private final int[] indexes;

  ValueCodec(RowLayout layout) {
    indexes = layout.valueIndexes;
    columns = layout.getColumns(indexes).toArray(new Column[0]);
  }

  /** Encodes the non-key columns of {@code values}, a whole row's array. */
  byte[] encode(@Nullable Object[] values) {
    byte[][] fields = new byte[columns.length][];
    int fieldCount = 0;
    for (int position = 0; position < columns.length; position++) {
      Object value = values[indexes[position]];
      if (value != null) {
        fields[position] = FieldCodec.encode(columns[position], value, false);
        fieldCount = position + 1;
      }
    }
    return frameFields(fields, fieldCount);
  }

  /** Encodes {@code operands} as values of the column at {@code position}, with every null. */
  byte[] encodeOperands(int position, List<?> operands) {
    byte[][] fields = new byte[operands.size()][];
    for (int index = 0; index < fields.length; index++) {
      Object operand = operands.get(index);
      if (operand != null) {
        fields[index] = FieldCodec.encode(columns[position], operand, false);
      }
    }
    return frameFields(fields, fields.length);
  }

  private static byte[] frameFields(byte[][] fields, int fieldCount) {
    long length = 0;
    for (int position = 0; position < fieldCount; position++) {
      byte[] field = fields[position];
      length += field == null ? 1 : getHeaderLength(field.length + 1) + field.length;
    }
    validateLength(length);
    ByteBuffer result = ByteBuffer.allocate((int) length);
    for (int position = 0; position < fieldCount; position++) {
      putField(fields[position], result);
    }
    return result.array();
  }

  private static int getHeaderLength(int header) {
    return (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(header)) / 7;
  }

  private static void putField(byte @Nullable [] field, ByteBuffer result) {
    int header = field == null ? 0 : field.length + 1;
    for (; header >= 0x80; header >>>= 7) {
      result.put((byte) (header | 0x80));
    }
    result.put((byte) header);
    if (field != null) {
      result.put(field);
    }
  }

  /**
   * Validates the known columns of the value in {@code data[start, end)}.
   *
   * @param values receives the decoded columns, unless it is null
   * @return whether bytes remain, which belong to columns of a later schema
   */
  boolean parse(byte[] data, int start, int end, @Nullable Object @Nullable [] values) {
    validateLength(end - start);
    int offset = start;
    for (int position = 0; position < columns.length && offset < end; position++) {
      int header = 0;
      int shift = 0;
      do {
        if (offset == end || shift == MAX_HEADER_BITS) {
          throw createMalformedError(position);
        }
        header |= (data[offset] & 0x7f) << shift;
        shift += 7;
      } while (data[offset++] < 0);
      if (header == 0) {
        continue;
      }
      ColumnType type = columns[position].type();
      int length = header - 1;
      if (length > end - offset
          || !FieldCodec.isValid(type, data, offset, offset + length, false)) {
        throw createMalformedError(position);
      }
      if (values != null) {
        values[indexes[position]] = FieldCodec.decode(type, data, offset, offset + length);
      }
      offset += length;
    }
    return offset < end;
  }

  static void validateLength(long length) {
    if (length > Limits.MAX_ROW_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the row's non-key columns encode to %d bytes, above the limit of %d"
              .formatted(length, Limits.MAX_ROW_BYTES));
    }
  }

  private BatonException createMalformedError(int position) {
    return BatonException.invalid(
        "malformed row: column %s is not a valid %s",
        columns[position].name(), columns[position].type());
  }

  /** See {@link RowCodec#locateFields}. {@code data[start, end)} is a valid value. */
  void locateFields(byte[] data, int start, int end, int[] bounds) {
    int offset = start;
    for (int index : indexes) {
      int header = 0;
      for (int shift = 0; offset < end; shift += 7) {
        header |= (data[offset] & 0x7f) << shift;
        if (data[offset++] >= 0) {
          break;
        }
      }
      bounds[2 * index] = header == 0 ? -1 : offset;
      offset += Math.max(0, header - 1);
      bounds[2 * index + 1] = offset;
    }
  }

  /**
   * Returns the offset of the field at {@code position} in the valid value {@code data[start,
   * end)}, or -1 if it is null.
   */
  static int findField(int position, byte[] data, int start, int end) {
    int offset = start;
    for (int current = 0; offset < end; current++) {
      int header = 0;
      int shift = 0;
      do {
        header |= (data[offset] & 0x7f) << shift;
        shift += 7;
      } while (data[offset++] < 0);
      if (current == position) {
        return header == 0 ? -1 : offset;
      }
      offset += Math.max(0, header - 1);
    }
    return -1;
  }
}
