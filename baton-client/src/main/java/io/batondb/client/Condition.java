package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.FieldComparison;
import io.batondb.protocol.message.RowCondition;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowTags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a write requires of the current row with its key. All parts must hold. A deleted or expired
 * row is absent.
 *
 * @param tag the tag that the row must have, or null for any
 * @param columns the values, possibly null, that non-key columns must have. An absent row has null
 *     in every column.
 * @param comparisons further requirements of non-key columns
 */
public record Condition(
    RowCondition.Presence presence,
    @Nullable String tag,
    Map<String, ?> columns,
    List<Comparison> comparisons) {
  /** Always holds. */
  public static final Condition NONE = new Condition(RowCondition.Presence.ANY, null, Map.of());

  /**
   * Compares a column with {@code values}, which may be null, in the ascending order of its type.
   * EQUAL and NOT_EQUAL take any number of values, and the other operators one.
   */
  public record Comparison(String column, FieldComparison.Operator operator, List<?> values) {
    /** Copies {@code values}. Throws INVALID_REQUEST if {@code operator} does not take them. */
    public Comparison {
      var copies = new ArrayList<@Nullable Object>(values);
      copies.replaceAll(value -> value instanceof byte[] bytes ? bytes.clone() : value);
      values = Collections.unmodifiableList(copies);
      if (operator != FieldComparison.Operator.EQUAL
          && operator != FieldComparison.Operator.NOT_EQUAL
          && (values.size() != 1 || values.get(0) == null)) {
        throw BatonException.invalid(
            "operator=%s on column %s needs one value that is not null",
            operator, Diagnostics.describeValue(column));
      }
    }
  }

  public Condition(RowCondition.Presence presence, @Nullable String tag, Map<String, ?> columns) {
    this(presence, tag, columns, List.of());
  }

  /**
   * Copies {@code columns}. Throws INVALID_REQUEST for a malformed tag, or for parts that exclude
   * each other.
   */
  public Condition {
    Objects.requireNonNull(presence, "presence");
    if (tag != null) {
      RowTags.parseTag(tag);
    }
    if (presence == RowCondition.Presence.ABSENT
        && (tag != null || !columns.isEmpty() || !comparisons.isEmpty())) {
      throw BatonException.invalid(
          "the condition requires an absent row, so it cannot also require a tag or column values");
    }
    columns = Collections.unmodifiableMap(new RowCopier().copyRow(columns));
    comparisons = List.copyOf(comparisons);
  }

  public static Condition ifAbsent() {
    return new Condition(RowCondition.Presence.ABSENT, null, Map.of());
  }

  public static Condition ifExists() {
    return new Condition(RowCondition.Presence.PRESENT, null, Map.of());
  }

  /**
   * Requires that the row has not changed since a {@link TaggedRow} or a {@link ConditionalResult}
   * had {@code tag}.
   */
  public static Condition ifUnchanged(String tag) {
    return new Condition(
        RowCondition.Presence.PRESENT, Objects.requireNonNull(tag, "tag"), Map.of());
  }

  /** Requires that {@code column} equals {@code value}, which may be null. */
  public static Condition ifEqual(String column, @Nullable Object value) {
    return NONE.andEqual(column, value);
  }

  /**
   * Returns this condition with the further requirement that {@code column} equals {@code value}.
   */
  public Condition andEqual(String column, @Nullable Object value) {
    var extended = new HashMap<String, @Nullable Object>(columns);
    if (extended.containsKey(column)) {
      throw BatonException.invalid(
          "column %s appears twice in the condition", Diagnostics.describeValue(column));
    }
    extended.put(column, value);
    return new Condition(presence, tag, extended, comparisons);
  }

  /** Returns this condition with a further {@link Comparison}. */
  public Condition andCompare(
      String column, FieldComparison.Operator operator, @Nullable Object... values) {
    var extended = new ArrayList<>(comparisons);
    extended.add(new Comparison(column, operator, Arrays.asList(values)));
    return new Condition(presence, tag, columns, extended);
  }

  /** Encodes this condition for the table of {@code codec}, or throws INVALID_REQUEST. */
  RowCondition encode(RowCodec codec) {
    var encoded = new ArrayList<FieldComparison>();
    try {
      // A retry under a producer's name must have the same encoding, whatever its map's order.
      new TreeMap<String, @Nullable Object>(columns)
          .forEach((column, value) ->
              encoded.add(
                  encodeComparison(
                      codec,
                      column,
                      FieldComparison.Operator.EQUAL,
                      Collections.singletonList(value))));
      comparisons.forEach(comparison ->
          encoded.add(
              encodeComparison(
                  codec, comparison.column(), comparison.operator(), comparison.values())));
      if (encoded.size() > RowCondition.MAX_COMPARISON_COUNT) {
        throw BatonException.invalid(
            "comparisonCount=%d exceeds %d", encoded.size(), RowCondition.MAX_COMPARISON_COUNT);
      }

      if (encoded.stream().mapToLong(comparison -> comparison.operands().length).sum()
          > Limits.MAX_ROW_BYTES) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "its values exceed the limit of %d bytes".formatted(Limits.MAX_ROW_BYTES));
      }
      return new RowCondition(
          presence, tag == null ? RowTags.NONE : RowTags.parseTag(tag), encoded);
    } catch (BatonException exception) {
      throw exception.withContext("invalid condition");
    }
  }

  private static FieldComparison encodeComparison(
      RowCodec codec, String column, FieldComparison.Operator operator, List<?> values) {
    int position = codec.findValuePosition(column);
    if (position < 0) {
      throw BatonException.invalid("column %s is part of the key, which selects the row", column);
    }
    return new FieldComparison(position, operator, codec.encodeOperands(position, values));
  }
}
