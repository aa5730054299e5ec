package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.response.result.RawType;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Relation;
import io.batondb.cql.syntax.Relation.Operator;
import io.batondb.cql.syntax.Term;
import io.batondb.cql.value.WireValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Relation} with the columns of its table. */
final class Restriction {
  private static final int NO_MARKER = -1;

  private final List<TableColumn> columns;
  private final boolean isTuple;
  private final Operator operator;

  /** One element, or any number for {@code IN}. Empty if a marker stands for the list. */
  private final List<Alternative> alternatives = new ArrayList<>(1);

  private final int listMarkerIndex;

  /** A value for each column: {@code operands}, or the marker of a tuple. */
  private record Alternative(List<Operand> operands, int tupleMarkerIndex) {}

  Restriction(TableView table, Relation relation, Variables variables) {
    columns = relation.columns().stream().map(table::getColumn).toList();
    isTuple = relation.isTuple();
    List<Term> terms = List.of(relation.value());
    int markerIndex = NO_MARKER;
    if (relation.operator() == Operator.IN && relation.value() instanceof Term.Marker marker) {
      variables.addMarker(table, marker, "in" + formatNames(), new RawType.RawList(getRawType()));
      markerIndex = marker.index();
      terms = List.of();
    } else if (relation.operator() == Operator.IN) {
      terms = ((Term.Tuple) relation.value()).elements();
    }
    listMarkerIndex = markerIndex;
    terms.forEach(term -> alternatives.add(createAlternative(table, term, variables)));
    operator =
        relation.operator() == Operator.IN && terms.size() == 1
            ? Operator.EQUAL
            : relation.operator();
  }

  private Alternative createAlternative(TableView table, Term term, Variables variables) {
    if (isTuple && term instanceof Term.Marker marker) {
      variables.addMarker(table, marker, formatNames(), getRawType());
      return new Alternative(List.of(), marker.index());
    }
    List<Term> elements = isTuple ? ((Term.Tuple) term).elements() : List.of(term);
    requireElementCount(elements.size());
    var operands = new ArrayList<Operand>(columns.size());
    for (TableColumn column : columns) {
      operands.add(variables.createOperand(table, column, elements.get(operands.size())));
    }
    return new Alternative(operands, NO_MARKER);
  }

  private RawType getRawType() {
    List<RawType> types =
        columns.stream().map(column -> WireValues.getRawType(column.type())).toList();
    return isTuple ? new RawType.RawTuple(types) : types.getFirst();
  }

  String formatNames() {
    return columns.stream().map(TableColumn::name).collect(Collectors.joining(",", "(", ")"));
  }

  private void requireElementCount(int count) {
    if (count != columns.size()) {
      throw CqlException.invalid(
          "the tuple for %s has %d values, expected %d", formatNames(), count, columns.size());
    }
  }

  List<TableColumn> getColumns() {
    return columns;
  }

  boolean isTuple() {
    return isTuple;
  }

  /** An {@code IN} whose text has exactly one operand is EQUAL. */
  Operator getOperator() {
    return operator;
  }

  /** Returns the only operand, if the operator is EQUAL and this is not a tuple. */
  Operand getOperand() {
    return alternatives.getFirst().operands().getFirst();
  }

  /** Returns the values of the columns once, or for {@code IN} once for each operand. */
  List<List<@Nullable Object>> evaluate(List<@Nullable ByteBuffer> values) {
    var tuples = new ArrayList<List<@Nullable Object>>(alternatives.size());
    if (listMarkerIndex != NO_MARKER) {
      for (ByteBuffer element : WireValues.splitList(requireValue(values.get(listMarkerIndex)))) {
        tuples.add(decodeTuple(element));
      }
    }
    for (Alternative alternative : alternatives) {
      if (alternative.tupleMarkerIndex() != NO_MARKER) {
        tuples.add(decodeTuple(values.get(alternative.tupleMarkerIndex())));
      } else {
        var tuple = new ArrayList<@Nullable Object>(columns.size());
        alternative.operands().forEach(operand -> tuple.add(operand.evaluate(values)));
        tuples.add(tuple);
      }
    }
    return tuples;
  }

  private List<@Nullable Object> decodeTuple(@Nullable ByteBuffer bytes) {
    var tuple = new ArrayList<@Nullable Object>(columns.size());
    if (!isTuple) {
      tuple.add(Operand.decodeValue(columns.getFirst(), bytes));
      return tuple;
    }
    List<@Nullable ByteBuffer> elements = WireValues.splitTuple(requireValue(bytes));
    requireElementCount(elements.size());
    for (TableColumn column : columns) {
      tuple.add(Operand.decodeValue(column, elements.get(tuple.size())));
    }
    return tuple;
  }

  private ByteBuffer requireValue(@Nullable ByteBuffer bytes) {
    if (bytes == null || Operand.isUnset(bytes)) {
      throw CqlException.invalid("the list or tuple for %s is null or unset", formatNames());
    }
    return bytes;
  }
}
