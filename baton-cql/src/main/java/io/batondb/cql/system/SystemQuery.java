package io.batondb.cql.system;

import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.batondb.cql.statement.RowBuffer;
import io.batondb.cql.statement.StatementResult;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Relation;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.syntax.Term;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A select of a system table, with {@code =}, {@code IN} and a constant limit. It has one page. */
public final class SystemQuery {
  private record Filter(String column, List<Term> operands) {}

  private final SystemTable table;
  private final List<String> selectedColumns = new ArrayList<>();
  private final List<ColumnSpec> resultColumns = new ArrayList<>();
  private final List<ColumnSpec> variables = new ArrayList<>();
  private final List<Filter> filters = new ArrayList<>();
  private final int limit;

  /** Throws a {@link CqlException} unless {@code select} is valid. */
  public SystemQuery(Statement.Select select) {
    table = SystemTable.getTable(select.table());
    if (!select.orderBy().isEmpty()) {
      throw CqlException.unsupported("ORDER BY on a system table");
    }
    if (select.selectors().isEmpty()) {
      table.columns().keySet().forEach(column -> selectColumn(column, column));
    }
    for (Statement.Selector selector : select.selectors()) {
      if (selector.column() == null) {
        throw CqlException.unsupported("COUNT on a system table");
      }
      selectColumn(
          selector.column(), Objects.requireNonNullElse(selector.alias(), selector.column()));
    }
    select.where().forEach(this::addFilter);
    limit =
        switch (select.limit()) {
          case null -> Integer.MAX_VALUE;
          case Term.Literal literal
              when literal.kind() == Term.Kind.INTEGER && literal.text().matches("[1-9]\\d{0,8}") ->
              Integer.parseInt(literal.text());
          default ->
              throw CqlException.invalid("the LIMIT of a system table must be a positive constant");
        };
  }

  private void selectColumn(String column, String resultName) {
    selectedColumns.add(column);
    resultColumns.add(createSpec(column, resultName, resultColumns.size()));
  }

  private ColumnSpec createSpec(String column, String name, int index) {
    return new ColumnSpec(
        table.name().keyspace(),
        table.name().name(),
        name,
        index,
        table.getType(column).getRawType());
  }

  private void addFilter(Relation relation) {
    String column = relation.columns().getFirst();
    List<Term> operands;
    if (!relation.isTuple() && relation.operator() == Relation.Operator.EQUAL) {
      operands = List.of(relation.value());
    } else if (!relation.isTuple()
        && relation.operator() == Relation.Operator.IN
        && relation.value() instanceof Term.Tuple tuple) {
      operands = tuple.elements();
    } else {
      throw CqlException.unsupported("restrictions other than = and IN (...) on a system table");
    }
    for (Term operand : operands) {
      if (operand instanceof Term.Marker marker) {
        variables.add(
            createSpec(
                column, Objects.requireNonNullElse(marker.name(), column), variables.size()));
      } else {
        encodeConstant(column, operand);
      }
    }
    filters.add(new Filter(column, operands));
  }

  private ByteBuffer encodeConstant(String column, Term term) {
    SystemType type = table.getType(column);
    Object value = null;
    if (term instanceof Term.Literal(Term.Kind kind, String text)) {
      if (kind == Term.Kind.STRING && type == SystemType.TEXT) {
        value = text;
      } else if (kind == Term.Kind.STRING && type == SystemType.INET) {
        value = NetUtil.createInetAddressFromIpAddressString(text);
      } else if (kind == Term.Kind.INTEGER
          && type == SystemType.INT
          && text.matches("-?\\d{1,9}")) {
        value = Integer.parseInt(text);
      }
    }
    if (value == null) {
      throw CqlException.invalid(
          "invalid constant for column %s of table %s", column, table.name());
    }
    return type.encodeValue(value);
  }

  public List<ColumnSpec> getVariables() {
    return variables;
  }

  public List<ColumnSpec> getResultColumns() {
    return resultColumns;
  }

  public StatementResult.Rows selectRows(SystemView view, QueryOptions options) {
    if (options.namedValues.isEmpty() && options.positionalValues.size() != variables.size()) {
      throw CqlException.invalid(
          "the statement has %d markers, but there are %d values",
          variables.size(), options.positionalValues.size());
    }
    Stream<Map<String, Object>> rows = table.listRows().apply(view);
    for (Filter filter : filters) {
      var values =
          filter.operands().stream()
              .map(operand -> bindOperand(filter.column(), operand, options))
              .collect(Collectors.toSet());
      rows = rows.filter(row -> values.contains(encodeCell(row, filter.column())));
    }
    var data = new RowBuffer();
    rows.limit(limit)
        .forEach(row -> {
          selectedColumns.forEach(column -> data.addCell(encodeCell(row, column)));
          data.endRow();
        });
    return new StatementResult.Rows(resultColumns, data, null);
  }

  private ByteBuffer bindOperand(String column, Term operand, QueryOptions options) {
    if (!(operand instanceof Term.Marker marker)) {
      return encodeConstant(column, operand);
    }
    ByteBuffer value =
        options.namedValues.isEmpty()
            ? options.positionalValues.get(marker.index())
            : options.namedValues.get(variables.get(marker.index()).name);
    if (value == null) {
      throw CqlException.invalid("Invalid null value in condition for column %s", column);
    }
    return value;
  }

  private @Nullable ByteBuffer encodeCell(Map<String, Object> row, String column) {
    Object value = row.get(column);
    return value == null ? null : table.getType(column).encodeValue(value);
  }
}
