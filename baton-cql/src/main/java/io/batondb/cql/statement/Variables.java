package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.RawType;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Term;
import io.batondb.cql.value.Literals;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the name and type of each bind marker while a statement is prepared. */
final class Variables {
  private static final int MAX_MEAN_USE_COUNT = 2;

  private final SortedMap<Integer, ColumnSpec> specs = new TreeMap<>();
  private final Map<TableColumn, Integer> lastMarkers = new HashMap<>();

  /** Converts the literal or marker {@code term} to a value of {@code column}. */
  Operand createOperand(TableView table, TableColumn column, Term term) {
    if (term instanceof Term.Marker marker) {
      addMarker(table, marker, column.name(), WireValues.getRawType(column.type()));
      lastMarkers.merge(column, marker.index(), Math::max);
      return new Operand(column, marker.index(), null);
    }
    try {
      return new Operand(
          column, Operand.LITERAL, Literals.parseLiteral(column.type(), (Term.Literal) term));
    } catch (CqlException refusal) {
      throw column.describeRefusal(refusal);
    }
  }

  void addMarker(TableView table, Term.Marker marker, String defaultName, RawType type) {
    specs.put(
        marker.index(),
        table.createSpec(
            Objects.requireNonNullElse(marker.name(), defaultName), marker.index(), type));
  }

  List<ColumnSpec> listSpecs() {
    return List.copyOf(specs.values());
  }

  /** Returns {@link PreparedStatement#getPartitionKeyIndexes} for a statement with one table. */
  List<Integer> findPartitionKeyIndexes(TableView table) {
    List<TableColumn> columns = table.keyColumns().subList(0, table.partitionColumnCount());
    return columns.stream().allMatch(lastMarkers::containsKey)
        ? columns.stream().map(lastMarkers::get).toList()
        : List.of();
  }

  /** Returns one value of {@code options} for each of {@code specs}, or throws INVALID. */
  static List<@Nullable ByteBuffer> orderValues(List<ColumnSpec> specs, QueryOptions options) {
    if (options.namedValues.isEmpty()) {
      return requireCount(specs, options.positionalValues);
    }
    var values = new ArrayList<@Nullable ByteBuffer>(specs.size());
    for (ColumnSpec spec : specs) {
      if (!options.namedValues.containsKey(spec.name)) {
        throw CqlException.invalid(
            "no value has the name %s", Diagnostics.describeValue(spec.name));
      }
      values.add(options.namedValues.get(spec.name));
    }
    // Each marker decodes its value again.
    long addedBytes =
        countBytes(values) - MAX_MEAN_USE_COUNT * countBytes(options.namedValues.values());
    if (addedBytes > Limits.MAX_ROW_BYTES) {
      throw CqlException.invalid(
          "the markers repeat their named values to %d bytes; send one value for each marker",
          countBytes(values));
    }
    return values;
  }

  private static long countBytes(Collection<? extends @Nullable ByteBuffer> values) {
    return values.stream().mapToLong(value -> value == null ? 0 : value.remaining()).sum();
  }

  static List<@Nullable ByteBuffer> requireCount(List<ColumnSpec> specs, List<ByteBuffer> values) {
    if (values.size() != specs.size()) {
      throw CqlException.invalid(
          "the statement has %d bind markers, but the request has %d values",
          specs.size(), values.size());
    }
    return Collections.<@Nullable ByteBuffer>unmodifiableList(values);
  }
}
