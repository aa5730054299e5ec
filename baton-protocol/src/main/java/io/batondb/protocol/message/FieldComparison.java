package io.batondb.protocol.message;

import io.batondb.protocol.schema.ValueFields;

/**
 * Compares one non-key column of a row with constants, in the ascending order of its type.
 *
 * @param position the {@link ValueFields position} of the column
 * @param operands fields with the framing of a row value, in which every null is present. Never
 *     modified.
 */
public record FieldComparison(int position, Operator operator, byte[] operands) {
  /**
   * Null equals only null, and is neither less nor greater than anything. The ordinal is sent on
   * the wire.
   */
  public enum Operator {
    /** The column equals any operand. */
    EQUAL,
    /** The column equals no operand. */
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL
  }

  boolean isSatisfiedBy(byte[] value) {
    return switch (operator) {
      case EQUAL -> ValueFields.equalsAny(value, position, operands);
      case NOT_EQUAL -> !ValueFields.equalsAny(value, position, operands);
      case LESS -> ValueFields.hasOrder(value, position, operands, order -> order < 0);
      case LESS_OR_EQUAL -> ValueFields.hasOrder(value, position, operands, order -> order <= 0);
      case GREATER -> ValueFields.hasOrder(value, position, operands, order -> order > 0);
      case GREATER_OR_EQUAL -> ValueFields.hasOrder(value, position, operands, order -> order >= 0);
    };
  }
}
