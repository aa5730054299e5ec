package io.batondb.cql.statement;

import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Relation;
import io.batondb.cql.syntax.Relation.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A valid {@code WHERE} clause. It has no relation, or {@code =} or {@code IN} on the whole
 * partition key and on any number of leading clustering columns, and then perhaps a slice.
 *
 * @param equalities with EQUAL or IN, in the order of the key, whose first {@code equalColumnCount}
 *     columns they cover
 * @param lowerBound null, or a comparison that starts at the next column
 * @param upperBound like {@code lowerBound}
 */
record KeyRestrictions(
    TableView table,
    List<Restriction> equalities,
    int equalColumnCount,
    @Nullable Restriction lowerBound,
    @Nullable Restriction upperBound) {
  /** Validates {@code where}, or throws INVALID. */
  static KeyRestrictions create(TableView table, List<Relation> where, Variables variables) {
    var restrictions = new ArrayList<Restriction>();
    for (Relation relation : where) {
      restrictions.add(validateColumns(table, new Restriction(table, relation, variables)));
    }
    restrictions.sort(Comparator.comparingInt(KeyRestrictions::getKeyPosition));
    var equalities = new ArrayList<Restriction>();
    int position = 0;
    Restriction lower = null;
    Restriction upper = null;
    for (Restriction restriction : restrictions) {
      Operator operator = restriction.getOperator();
      boolean isLower = operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL;
      boolean isUpper = operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
      if (getKeyPosition(restriction) > position) {
        throw createFilteringException(
            "%s is restricted, but the earlier key column %s has no = or IN"
                .formatted(restriction.formatNames(), table.keyColumns().get(position).name()));
      }
      if (getKeyPosition(restriction) < position
          || (lower != null && !isUpper)
          || (upper != null && !isLower)
          || (lower != null && upper != null)) {
        throw CqlException.invalid(
            "%s takes one = or IN, or one bound at each end", restriction.formatNames());
      }
      if (isLower) {
        lower = restriction;
      } else if (isUpper) {
        upper = restriction;
      } else {
        equalities.add(restriction);
        position += restriction.getColumns().size();
      }
    }
    if (!where.isEmpty() && position < table.partitionColumnCount()) {
      throw createFilteringException(
          "partition key column %s has no = or IN"
              .formatted(table.keyColumns().get(position).name()));
    }
    return new KeyRestrictions(table, equalities, position, lower, upper);
  }

  private static int getKeyPosition(Restriction restriction) {
    return restriction.getColumns().getFirst().keyPosition();
  }

  private static Restriction validateColumns(TableView table, Restriction restriction) {
    if (restriction.getOperator() == Operator.NOT_EQUAL) {
      throw CqlException.invalid("WHERE cannot compare %s with !=", restriction.formatNames());
    }
    int position = getKeyPosition(restriction);
    for (TableColumn column : restriction.getColumns()) {
      if (!column.isKey()) {
        throw createFilteringException(
            "column %s is not in the primary key".formatted(column.name()));
      }
      if (restriction.isTuple()
          && (column.keyPosition() != position++
              || column.keyPosition() < table.partitionColumnCount())) {
        throw CqlException.invalid(
            "%s must be consecutive clustering columns, in their order", restriction.formatNames());
      }
    }
    return restriction;
  }

  private static CqlException createFilteringException(String reason) {
    return CqlException.invalid(
        "%s, and BatonDB does not support indexes or ALLOW FILTERING", reason);
  }

  boolean selectsTable() {
    return equalColumnCount == 0;
  }

  boolean hasWholeKey() {
    return equalColumnCount == table.keyColumns().size();
  }

  /** Returns whether one of the first {@code columnCount} key columns has {@code IN}. */
  boolean hasIn(int columnCount) {
    return equalities.stream()
        .anyMatch(restriction ->
            restriction.getOperator() == Operator.IN && getKeyPosition(restriction) < columnCount);
  }

  boolean isEqual(TableColumn column) {
    return equalities.stream()
        .anyMatch(restriction ->
            restriction.getOperator() == Operator.EQUAL
                && restriction.getColumns().contains(column));
  }
}
