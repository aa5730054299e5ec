package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import java.util.List;
import java.util.Objects;

/**
 * The rows of one partition key that a query selects. A bound lists values of the leading sort key
 * columns, and an empty list is unbounded. The bounds follow the sort order, so in a descending
 * column the first is the higher value.
 *
 * @param partitionKey a value, or for a key of several columns a list of their values
 * @param fromExclusive replaces {@code fromInclusive}, to omit the rows that start with its values
 * @param toInclusive replaces {@code toExclusive}, to include the rows that start with its values
 * @param reverse whether rows come in the opposite of the sort order; it does not swap the bounds
 */
public record KeyRange(
    Object partitionKey,
    List<?> fromInclusive,
    List<?> fromExclusive,
    List<?> toExclusive,
    List<?> toInclusive,
    boolean reverse) {
  /** Throws INVALID_REQUEST if one end has two bounds. */
  public KeyRange {
    Objects.requireNonNull(partitionKey, "partitionKey");
    fromInclusive = List.copyOf(fromInclusive);
    fromExclusive = List.copyOf(fromExclusive);
    toExclusive = List.copyOf(toExclusive);
    toInclusive = List.copyOf(toInclusive);
    if ((!fromInclusive.isEmpty() && !fromExclusive.isEmpty())
        || (!toExclusive.isEmpty() && !toInclusive.isEmpty())) {
      throw BatonException.invalid(
          "each end of a range takes an inclusive or an exclusive bound, not both");
    }
  }

  public KeyRange(
      Object partitionKey, List<?> fromInclusive, List<?> toExclusive, boolean reverse) {
    this(partitionKey, fromInclusive, List.of(), toExclusive, List.of(), reverse);
  }

  /** Returns all rows of {@code partitionKey}, in the sort order. */
  public static KeyRange of(Object partitionKey) {
    return new KeyRange(partitionKey, List.of(), List.of(), false);
  }

  public KeyRange withFrom(Object... sortKeyValues) {
    return new KeyRange(
        partitionKey, List.of(sortKeyValues), List.of(), toExclusive, toInclusive, reverse);
  }

  /** Starts after the rows that begin with {@code sortKeyValues}. */
  public KeyRange withAfter(Object... sortKeyValues) {
    return new KeyRange(
        partitionKey, List.of(), List.of(sortKeyValues), toExclusive, toInclusive, reverse);
  }

  public KeyRange withTo(Object... sortKeyValues) {
    return new KeyRange(
        partitionKey, fromInclusive, fromExclusive, List.of(sortKeyValues), List.of(), reverse);
  }

  /** Ends with the last row that begins with {@code sortKeyValues}. */
  public KeyRange withThrough(Object... sortKeyValues) {
    return new KeyRange(
        partitionKey, fromInclusive, fromExclusive, List.of(), List.of(sortKeyValues), reverse);
  }

  public KeyRange withReverseOrder() {
    return new KeyRange(partitionKey, fromInclusive, fromExclusive, toExclusive, toInclusive, true);
  }

  RowRange encode(RowCodec codec) {
    boolean excludesFrom = !fromExclusive.isEmpty();
    boolean includesTo = !toInclusive.isEmpty();
    return codec
        .createRange(
            partitionKey,
            excludesFrom ? fromExclusive : fromInclusive,
            excludesFrom,
            includesTo ? toInclusive : toExclusive,
            includesTo)
        .withReverse(reverse);
  }
}
