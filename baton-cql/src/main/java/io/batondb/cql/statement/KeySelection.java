package io.batondb.cql.statement;

import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Relation.Operator;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys and ranges that {@link KeyRestrictions} select with the values of one request. */
final class KeySelection {
  /** The most combinations of the operands of {@code IN}. */
  static final int MAX_KEY_COUNT = 10_000;

  private final KeyRestrictions restrictions;
  private final TableView table;
  private final List<List<Object>> prefixes;
  private final List<Object> lowerValues;
  private final List<Object> upperValues;

  KeySelection(KeyRestrictions restrictions, List<@Nullable ByteBuffer> values) {
    this.restrictions = restrictions;
    table = restrictions.table();
    var operands = new ArrayList<List<List<Object>>>(restrictions.equalities().size());
    double keyCount = 1;
    for (Restriction restriction : restrictions.equalities()) {
      operands.add(evaluateKeys(restriction, values));
      keyCount *= operands.getLast().size();
    }
    if (keyCount > MAX_KEY_COUNT) {
      throw CqlException.invalid("IN selects more than %d keys or ranges", MAX_KEY_COUNT);
    }
    List<List<Object>> combinations = keyCount >= 1 ? List.of(List.of()) : List.of();
    for (List<List<Object>> tuples : operands) {
      var extended = new ArrayList<List<Object>>(combinations.size() * tuples.size());
      combinations.forEach(first -> tuples.forEach(last -> extended.add(concatenate(first, last))));
      combinations = extended;
    }
    prefixes = combinations;
    lowerValues = evaluateBound(restrictions.lowerBound(), values);
    upperValues = evaluateBound(restrictions.upperBound(), values);
  }

  private List<Object> evaluateBound(
      @Nullable Restriction bound, List<@Nullable ByteBuffer> values) {
    if (bound == null) {
      return List.of();
    }
    if (bound.evaluate(values).getFirst().contains(null)) {
      throw CqlException.unsupported("null as a bound of " + bound.formatNames());
    }
    return evaluateKeys(bound, values).getFirst();
  }

  private List<List<Object>> evaluateKeys(
      Restriction restriction, List<@Nullable ByteBuffer> values) {
    var tuples = new ArrayList<List<Object>>(1);
    for (List<@Nullable Object> tuple : restriction.evaluate(values)) {
      var keyValues = new ArrayList<Object>(tuple.size());
      for (TableColumn column : restriction.getColumns()) {
        keyValues.add(validateKeyValue(table, column, tuple.get(keyValues.size())));
      }
      tuples.add(keyValues);
    }
    return tuples;
  }

  /** Returns {@code value}, or throws INVALID if the key column {@code column} cannot have it. */
  static Object validateKeyValue(TableView table, TableColumn column, @Nullable Object value) {
    if (value == null) {
      throw column.describeRefusal(CqlException.invalid("a key column cannot be null"));
    }
    // Cassandra has two keys, and the row codec would make them one.
    if (value.equals(-0.0) || value.equals(-0.0f)) {
      throw column.describeRefusal(CqlException.unsupported("-0.0 in a key column"));
    }
    if (column.keyPosition() == 0
        && table.partitionColumnCount() == 1
        && (value.equals("") || (value instanceof byte[] bytes && bytes.length == 0))) {
      throw column.describeRefusal(CqlException.invalid("a partition key cannot be empty"));
    }
    return value;
  }

  private static List<Object> concatenate(List<Object> first, List<Object> last) {
    if (first.isEmpty()) {
      return last;
    }
    var values = new ArrayList<>(first);
    values.addAll(last);
    return values;
  }

  /** Returns the values of the key columns with {@code =} or {@code IN}, in each combination. */
  List<List<Object>> getPrefixes() {
    return prefixes;
  }

  /**
   * Returns disjoint ranges for each partition key. The keys are in the order of their values, and
   * the ranges of one in the order of its rows, or in the opposite order if {@code reverse}.
   */
  List<List<RowRange>> listRanges(boolean reverse) {
    if (prefixes.size() == 1) {
      return List.of(orderRanges(createRanges(prefixes.getFirst()), reverse));
    }
    // Without its length, an encoded partition key sorts like its values.
    var rangesByKey =
        new TreeMap<byte[], List<RowRange>>((left, right) ->
            Arrays.compareUnsigned(
                left, Short.BYTES, left.length, right, Short.BYTES, right.length));
    for (List<Object> prefix : prefixes) {
      for (RowRange range : createRanges(prefix)) {
        rangesByKey
            .computeIfAbsent(Objects.requireNonNull(range.prefix()), _ -> new ArrayList<>(1))
            .add(range);
      }
    }
    return rangesByKey.values().stream().map(ranges -> orderRanges(ranges, reverse)).toList();
  }

  private List<RowRange> createRanges(List<Object> prefix) {
    RowCodec codec = table.getCodec();
    if (restrictions.hasWholeKey()) {
      @Nullable Object[] row = new Object[table.columns().size()];
      table.keyColumns().forEach(column -> row[column.index()] = prefix.get(column.keyPosition()));
      return List.of(RowRange.forKey(codec.encodeKey(row)));
    }
    Object partitionKey = RowCodec.toPartitionKey(prefix.subList(0, table.partitionColumnCount()));
    List<Object> equal = prefix.subList(table.partitionColumnCount(), prefix.size());
    List<RowRange> ranges = List.of(codec.createRange(partitionKey, equal, false, equal, true));
    ranges = applyBound(ranges, partitionKey, equal, restrictions.lowerBound(), lowerValues);
    return applyBound(ranges, partitionKey, equal, restrictions.upperBound(), upperValues);
  }

  /**
   * A tuple is compared by value, whatever the order of its columns. So {@code (a, b) > (1, 2)} is
   * the union of {@code a > 1} and {@code a = 1 AND b > 2}, which need not be adjacent.
   */
  private List<RowRange> applyBound(
      List<RowRange> ranges,
      Object partitionKey,
      List<Object> equal,
      @Nullable Restriction bound,
      List<Object> boundValues) {
    if (bound == null) {
      return ranges;
    }
    Operator operator = bound.getOperator();
    boolean isGreater = operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL;
    boolean hasEqual = operator == Operator.GREATER_OR_EQUAL || operator == Operator.LESS_OR_EQUAL;
    var result = new ArrayList<RowRange>();
    List<Object> outer = equal;
    for (int index = 0; index < boundValues.size(); index++) {
      List<Object> inner = concatenate(equal, boundValues.subList(0, index + 1));
      boolean isInclusive = hasEqual && index == boundValues.size() - 1;
      RowRange part =
          isGreater != bound.getColumns().get(index).isDescending()
              ? table.getCodec().createRange(partitionKey, inner, !isInclusive, outer, true)
              : table.getCodec().createRange(partitionKey, outer, false, inner, isInclusive);
      ranges.stream().map(part::intersect).filter(range -> !range.isEmpty()).forEach(result::add);
      outer = inner;
    }
    if ((long) result.size() * prefixes.size() > MAX_KEY_COUNT) {
      throw CqlException.invalid("WHERE selects more than %d ranges", MAX_KEY_COUNT);
    }
    return result;
  }

  /** Sorts {@code ranges}, which are equal or disjoint, and joins the equal and adjacent ones. */
  private static List<RowRange> orderRanges(List<RowRange> ranges, boolean reverse) {
    if (ranges.size() == 1) {
      return List.of(ranges.getFirst().withReverse(reverse));
    }
    var sorted = new ArrayList<>(ranges);
    sorted.sort(
        Comparator.comparing(
            range -> Objects.requireNonNullElse(range.lowerKey(), range.prefix()),
            Arrays::compareUnsigned));
    var joined = new ArrayList<RowRange>();
    for (RowRange range : sorted) {
      byte[] lowerKey = range.lowerKey();
      if (!joined.isEmpty()
          && (Arrays.equals(joined.getLast().upperKey(), range.upperKey())
              || Arrays.equals(joined.getLast().upperKey(), lowerKey))) {
        lowerKey = joined.removeLast().lowerKey();
      }
      joined.add(new RowRange(range.prefix(), lowerKey, range.upperKey(), reverse));
    }
    if (reverse) {
      Collections.reverse(joined);
    }
    return joined;
  }
}
