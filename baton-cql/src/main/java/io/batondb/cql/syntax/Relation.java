package io.batondb.cql.syntax;

import java.util.List;

/**
 * One comparison of a {@code WHERE} or {@code IF} clause.
 *
 * @param columns one column, unless {@code isTuple}
 * @param isTuple whether the columns are in parentheses, so that each operand is a tuple
 * @param value for {@code IN}, a tuple of the operands or a marker for their list
 */
public record Relation(List<String> columns, boolean isTuple, Operator operator, Term value) {
  /** How a column is compared with the value. */
  public enum Operator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    IN
  }
}
