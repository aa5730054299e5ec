package io.batondb.cql.statement;

import io.batondb.client.Condition;
import io.batondb.client.Mutation;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Relation;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.syntax.Term;
import io.batondb.protocol.message.FieldComparison;
import io.batondb.protocol.message.RowCondition.Presence;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A valid {@code INSERT}, {@code UPDATE} or {@code DELETE}, alone or in a batch. */
final class Modification {
  private final TableView table;
  private final KeyRestrictions restrictions;

  /** The non-key columns that it writes. A deleted column has the literal null. */
  private final List<Operand> assignments = new ArrayList<>();

  private final List<Restriction> conditions = new ArrayList<>();
  private final Presence presence;
  private final boolean isInsert;

  Modification(Statement.Modification statement, TableView table, Variables variables) {
    this.table = table;
    isInsert = statement instanceof Statement.Insert;
    List<Relation> where;
    switch (statement) {
      case Statement.Insert insert -> {
        where = addInsertedColumns(insert, variables);
        presence = insert.ifNotExists() ? Presence.ABSENT : Presence.ANY;
      }
      case Statement.Update update -> {
        where = update.where();
        update
            .assignments()
            .forEach(
                assignment -> addAssignment(assignment.column(), assignment.value(), variables));
        presence = addConditions(update.ifExists(), update.conditions(), variables);
      }
      case Statement.Delete delete -> {
        where = delete.where();
        delete
            .columns()
            .forEach(column ->
                addAssignment(column, new Term.Literal(Term.Kind.NULL, "null"), variables));
        presence = addConditions(delete.ifExists(), delete.conditions(), variables);
      }
    }
    restrictions = KeyRestrictions.create(table, where, variables);
    if (!restrictions.hasWholeKey() && (!assignments.isEmpty() || hasCondition())) {
      throw CqlException.invalid(
          "key column %s has no = or IN, which only a DELETE of whole rows without IF may omit",
          table.keyColumns().get(restrictions.equalColumnCount()).name());
    }
  }

  /** Returns the key columns of {@code insert} as a {@code WHERE} clause. */
  private List<Relation> addInsertedColumns(Statement.Insert insert, Variables variables) {
    List<String> names = insert.columns();
    if (names.size() != insert.values().size() || Set.copyOf(names).size() != names.size()) {
      throw CqlException.invalid(
          "INSERT needs distinct columns with one value each, but has %d columns, %d distinct ones and %d values",
          names.size(), Set.copyOf(names).size(), insert.values().size());
    }
    var where = new ArrayList<Relation>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      Term value = insert.values().get(index);
      if (table.getColumn(name).isKey()) {
        where.add(
            new Relation(List.of(name), /* isTuple= */ false, Relation.Operator.EQUAL, value));
      } else {
        addAssignment(name, value, variables);
      }
    }
    for (TableColumn column : table.keyColumns()) {
      if (!names.contains(column.name())) {
        throw CqlException.invalid("INSERT lacks key column %s", column.name());
      }
    }
    return where;
  }

  private void addAssignment(String name, Term value, Variables variables) {
    TableColumn column = table.getColumn(name);
    if (column.isKey()) {
      throw CqlException.invalid("key column %s cannot be set or deleted", name);
    }
    assignments.add(variables.createOperand(table, column, value));
  }

  private Presence addConditions(boolean ifExists, List<Relation> relations, Variables variables) {
    for (Relation relation : relations) {
      conditions.add(new Restriction(table, relation, variables));
      if (conditions.getLast().getColumns().getFirst().isKey()) {
        throw CqlException.invalid(
            "key column %s belongs in WHERE, and not in IF", relation.columns().getFirst());
      }
    }
    return ifExists ? Presence.PRESENT : Presence.ANY;
  }

  TableView getTable() {
    return table;
  }

  boolean hasIn() {
    return restrictions.hasIn(table.keyColumns().size());
  }

  boolean hasCondition() {
    return presence != Presence.ANY || !conditions.isEmpty();
  }

  /** Returns whether the result of its failed condition has every column. */
  boolean hasPresenceCondition() {
    return presence != Presence.ANY;
  }

  List<TableColumn> listConditionColumns() {
    return conditions.stream().map(condition -> condition.getColumns().getFirst()).toList();
  }

  /**
   * Returns the put of an unconditional {@code INSERT} that sets every column, and null for any
   * other write. This hot path has the same result as {@link #addTo}.
   */
  @Nullable Mutation tryEncodeWholeRow(List<@Nullable ByteBuffer> values) {
    int columnCount = table.columns().size();
    if (!isInsert
        || hasCondition()
        || table.keyColumns().size() + assignments.size() != columnCount) {
      return null;
    }
    @Nullable Object[] row = new Object[columnCount];
    for (Operand assignment : assignments) {
      if (assignment.isUnsetIn(values)) {
        return null;
      }
      row[assignment.column().index()] = assignment.evaluate(values);
    }
    for (Restriction restriction : restrictions.equalities()) {
      Operand operand = restriction.getOperand();
      row[operand.column().index()] =
          KeySelection.validateKeyValue(table, operand.column(), operand.evaluate(values));
    }
    return table.handle().encodeAllColumns(row);
  }

  /** Adds what this statement does with {@code values} to {@code plan}. */
  void addTo(WritePlan plan, List<@Nullable ByteBuffer> values) {
    var selection = new KeySelection(restrictions, values);
    if (!restrictions.hasWholeKey()) {
      selection.getPrefixes().forEach(prefix -> plan.addPartitionKey(table, prefix));
      selection.listRanges(/* reverse= */ false).stream()
          .flatMap(List::stream)
          .forEach(range -> plan.addRangeDelete(table, range));
      return;
    }
    List<Operand> written =
        assignments.stream().filter(operand -> !operand.isUnsetIn(values)).toList();
    var cells = new ArrayList<@Nullable Object>(written.size());
    written.forEach(operand -> cells.add(operand.evaluate(values)));
    List<Condition.Comparison> comparisons =
        conditions.stream().map(condition -> createComparison(condition, values)).toList();
    for (List<Object> key : selection.getPrefixes()) {
      RowChange change = plan.addRow(table, key, cells);
      if (isInsert) {
        change.insertRow();
      } else if (assignments.isEmpty()) {
        change.deleteRow();
      }
      for (int index = 0; index < written.size(); index++) {
        change.setCell(written.get(index).column(), cells.get(index));
      }
      change.addCondition(presence, comparisons);
    }
  }

  private static Condition.Comparison createComparison(
      Restriction condition, List<@Nullable ByteBuffer> values) {
    var operands = new ArrayList<@Nullable Object>();
    condition.evaluate(values).forEach(operands::addAll);
    FieldComparison.Operator operator =
        switch (condition.getOperator()) {
          case EQUAL, IN -> FieldComparison.Operator.EQUAL;
          case NOT_EQUAL -> FieldComparison.Operator.NOT_EQUAL;
          case LESS -> FieldComparison.Operator.LESS;
          case LESS_OR_EQUAL -> FieldComparison.Operator.LESS_OR_EQUAL;
          case GREATER -> FieldComparison.Operator.GREATER;
          case GREATER_OR_EQUAL -> FieldComparison.Operator.GREATER_OR_EQUAL;
        };
    TableColumn column = condition.getColumns().getFirst();
    if (operator != FieldComparison.Operator.EQUAL
        && operator != FieldComparison.Operator.NOT_EQUAL
        && operands.getFirst() == null) {
      throw column.describeRefusal(CqlException.unsupported("null after <, <=, > or >= in IF"));
    }
    return new Condition.Comparison(column.name(), operator, operands);
  }
}
