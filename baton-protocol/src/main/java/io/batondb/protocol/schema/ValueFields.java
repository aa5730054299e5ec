package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares and merges valid row values field by field, without a schema, so that the columns of a
 * later schema are kept. A position counts the non-key columns in schema order.
 *
 * <p>An <b>implicit</b> row exists only while one of these columns is not null, like a row that
 * only Cassandra's {@code UPDATE} has written. Its first header has a redundant last byte of 0, so
 * every reader decodes it like any other row.
 */
public final class ValueFields {
  private static final byte[] NULL_FIELDS = {};
  private static final int CONTINUATION_BIT = 0x80;

  private final byte[] value;

  /** The current field has its header from {@code start}. All three offsets are equal for null. */
  private int start;

  private int contentStart;
  private int end;

  private ValueFields(byte[] value) {
    this.value = value;
  }

  /** Returns whether the field at {@code position} equals any field of {@code operands}. */
  public static boolean equalsAny(byte[] value, int position, byte[] operands) {
    ValueFields field = findField(value, position);
    for (var operand = new ValueFields(operands); operand.hasNext(); ) {
      operand.advance();
      if (field.isNull() == operand.isNull() && field.compareContent(operand) == 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Compares the field at {@code position} with the first of {@code operands}, and passes the sign
   * to {@code isAccepted}. Returns false if either is null.
   */
  public static boolean hasOrder(
      byte[] value, int position, byte[] operands, IntPredicate isAccepted) {
    ValueFields field = findField(value, position);
    ValueFields operand = findField(operands, 0);
    return !field.isNull() && !operand.isNull() && isAccepted.test(field.compareContent(operand));
  }

  /** Throws INVALID_REQUEST unless {@code operands} is a sequence of whole fields. */
  static void validateOperands(byte[] operands) {
    ValueCodec.validateLength(operands.length);
    for (var operand = new ValueFields(operands); operand.hasNext(); ) {
      operand.advance();
      if (operand.end < operand.contentStart || operand.end > operands.length) {
        throw BatonException.invalid("malformed condition: an operand exceeds its buffer");
      }
    }
  }

  /**
   * Returns {@code stored} with the fields of {@code written} at {@code positions}. The result is
   * implicit if {@code written} is, and {@code stored} is implicit or null.
   *
   * @return null if that leaves an implicit row without a field
   * @throws BatonException TOO_LARGE if the result exceeds the limit of a row
   */
  public static byte @Nullable [] mergeFields(
      byte @Nullable [] stored, byte[] written, BitSet positions) {
    var kept = new ValueFields(stored == null ? NULL_FIELDS : removeMark(stored));
    var replacing = new ValueFields(removeMark(written));
    var merged = new byte[kept.value.length + written.length];
    int offset = 0;
    int length = 0;
    for (int position = 0; kept.hasNext() || replacing.hasNext(); position++) {
      kept.advance();
      replacing.advance();
      ValueFields source = positions.get(position) ? replacing : kept;
      if (source.isNull()) {
        offset++;
      } else {
        System.arraycopy(source.value, source.start, merged, offset, source.end - source.start);
        offset += source.end - source.start;
        length = offset;
      }
    }
    ValueCodec.validateLength(length);
    byte[] result = Arrays.copyOf(merged, length);
    if (isImplicit(written) && (stored == null || isImplicit(stored))) {
      return length == 0 ? null : markImplicit(result);
    }
    return result;
  }

  public static boolean isImplicit(byte[] value) {
    int last = findHeaderEnd(value);
    return last > 0 && value[last] == 0;
  }

  /** Returns the implicit form of {@code value}, or throws TOO_LARGE. */
  public static byte[] markImplicit(byte[] value) {
    byte[] source = value.length == 0 ? new byte[1] : value;
    ValueCodec.validateLength(source.length + 1L);
    int last = findHeaderEnd(source);
    var marked = new byte[source.length + 1];
    System.arraycopy(source, 0, marked, 0, last + 1);
    marked[last] |= (byte) CONTINUATION_BIT;
    System.arraycopy(source, last + 1, marked, last + 2, source.length - last - 1);
    return marked;
  }

  private static byte[] removeMark(byte[] value) {
    if (!isImplicit(value)) {
      return value;
    }
    int last = findHeaderEnd(value);
    byte[] plain = Arrays.copyOf(value, value.length - 1);
    plain[last - 1] &= (byte) ~CONTINUATION_BIT;
    System.arraycopy(value, last + 1, plain, last, plain.length - last);
    return plain;
  }

  /** Returns the offset of the last byte of the first header, or 0 if there is none. */
  private static int findHeaderEnd(byte[] value) {
    int last = 0;
    while (last < value.length - 1 && value[last] < 0) {
      last++;
    }
    return last;
  }

  private static ValueFields findField(byte[] value, int position) {
    var field = new ValueFields(value);
    for (int current = 0; current <= position; current++) {
      field.advance();
    }
    return field;
  }

  private boolean hasNext() {
    return end < value.length;
  }

  private boolean isNull() {
    return start == end;
  }

  private int compareContent(ValueFields other) {
    return Arrays.compareUnsigned(
        value, contentStart, end, other.value, other.contentStart, other.end);
  }

  private void advance() {
    start = end;
    int header = 0;
    for (int shift = 0; end < value.length; shift += 7) {
      header |= (value[end] & 0x7f) << shift;
      if (value[end++] >= 0) {
        break;
      }
    }
    contentStart = end;
    if (header == 0) {
      start = end;
    } else {
      end += header - 1;
    }
  }
}
