package io.batondb.protocol.schema;

import java.util.List;

/**
 * The decoded key of a {@linkplain RangeKeys range delete}.
 *
 * @param from values of the leading sort key columns; unbounded if it is empty
 * @param excludesFrom whether the rows that start with {@code from} are outside the range
 * @param to like {@code from}
 * @param includesTo whether the rows that start with {@code to} are in the range
 */
public record DeletedRange(
    Object partitionKey,
    List<Object> from,
    boolean excludesFrom,
    List<Object> to,
    boolean includesTo) {
  /** Creates a range that includes {@code from} and excludes {@code to}. */
  public DeletedRange(Object partitionKey, List<Object> from, List<Object> to) {
    this(partitionKey, from, false, to, false);
  }
}
