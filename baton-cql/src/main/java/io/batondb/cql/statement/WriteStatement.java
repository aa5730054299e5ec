package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.batondb.client.Mutation;
import io.batondb.cql.syntax.CqlException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One write, or the writes of a batch. */
record WriteStatement(
    Kind kind,
    List<Modification> modifications,
    List<ColumnSpec> variables,
    List<Integer> partitionKeyIndexes)
    implements PreparedStatement {
  enum Kind {
    SINGLE,
    LOGGED_BATCH,
    UNLOGGED_BATCH
  }

  WriteStatement {
    if (modifications.stream().anyMatch(Modification::hasCondition)
        && modifications.stream().anyMatch(Modification::hasIn)) {
      throw CqlException.invalid("a statement or batch with IF cannot have IN in WHERE");
    }
    long tableCount =
        modifications.stream()
            .map(modification -> modification.getTable().name())
            .distinct()
            .count();
    if (tableCount > 1) {
      requireIndependentWrites(kind, modifications, "tables");
    }
  }

  /** Throws unless the writes may be saved one by one, because they span several {@code units}. */
  private static void requireIndependentWrites(
      Kind kind, List<Modification> modifications, String units) {
    if (modifications.stream().anyMatch(Modification::hasCondition)) {
      throw CqlException.invalid("a batch with IF cannot write to several %s", units);
    }
    if (kind == Kind.LOGGED_BATCH) {
      throw CqlException.unsupported(
          "a logged batch that writes to several %s; an UNLOGGED batch does, and may be saved in part"
              .formatted(units));
    }
  }

  @Override
  public List<ColumnSpec> getVariables() {
    return variables;
  }

  @Override
  public int[] getPartitionKeyIndexes() {
    return partitionKeyIndexes.stream().mapToInt(Integer::intValue).toArray();
  }

  @Override
  public List<ColumnSpec> getResultColumns() {
    return List.of();
  }

  @Override
  public Execution bind(QueryOptions options) {
    return bindValues(
        Collections.nCopies(modifications.size(), Variables.orderValues(variables, options)),
        options.consistency);
  }

  /** {@code values} has those of each modification. */
  Execution bindValues(List<List<@Nullable ByteBuffer>> values, int consistency) {
    if ((consistency == ConsistencyLevel.SERIAL || consistency == ConsistencyLevel.LOCAL_SERIAL)
        && (kind == Kind.SINGLE || modifications.stream().anyMatch(Modification::hasCondition))) {
      throw CqlException.invalid(
          "SERIAL and LOCAL_SERIAL are levels for reads; a write sets them as its serial consistency level");
    }
    Mutation wholeRow =
        modifications.size() == 1
            ? modifications.getFirst().tryEncodeWholeRow(values.getFirst())
            : null;
    if (wholeRow != null) {
      return new WriteExecution(List.of(new WritePlan.AtomicWrite(wholeRow, null)), null);
    }
    var plan = new WritePlan();
    for (int index = 0; index < modifications.size(); index++) {
      modifications.get(index).addTo(plan, values.get(index));
    }
    if (plan.countGroups() > 1) {
      requireIndependentWrites(kind, modifications, "partition keys");
    }
    return new WriteExecution(
        plan.encodeWrites(),
        modifications.stream().anyMatch(Modification::hasCondition)
            ? describeResult(plan.getTable())
            : null);
  }

  private ConditionResult describeResult(TableView table) {
    if (modifications.stream().anyMatch(Modification::hasPresenceCondition)) {
      return new ConditionResult(table, table.listWildcardColumns());
    }
    Set<TableColumn> columns =
        new LinkedHashSet<>(kind == Kind.SINGLE ? List.of() : table.keyColumns());
    modifications.forEach(modification -> columns.addAll(modification.listConditionColumns()));
    return new ConditionResult(table, new ArrayList<>(columns));
  }
}
