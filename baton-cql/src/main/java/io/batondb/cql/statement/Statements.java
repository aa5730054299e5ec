package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.ProtocolConstants.BatchType;
import com.datastax.oss.protocol.internal.request.Batch;
import io.batondb.client.TableHandle;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.syntax.TableName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prepares reads and writes. Any thread may call these methods. */
public final class Statements {
  private Statements() {}

  /**
   * Validates {@code statement} against its tables.
   *
   * @param getTable returns each of {@link Statement.Data#listTables}
   * @throws CqlException if it is invalid, or outside the subset
   */
  public static PreparedStatement prepare(
      Statement.Data statement, Function<TableName, TableHandle> getTable) {
    Map<TableName, TableView> tables = new HashMap<>();
    Function<TableName, TableView> getView =
        name -> tables.computeIfAbsent(name, _ -> TableView.create(name, getTable.apply(name)));
    return switch (statement) {
      case Statement.Select select -> new SelectStatement(select, getView.apply(select.table()));
      case Statement.Modification single ->
          prepareWrites(WriteStatement.Kind.SINGLE, List.of(single), getView);
      case Statement.Batch batch ->
          prepareWrites(getBatchKind(batch.isLogged()), batch.statements(), getView);
    };
  }

  private static WriteStatement.Kind getBatchKind(boolean isLogged) {
    return isLogged ? WriteStatement.Kind.LOGGED_BATCH : WriteStatement.Kind.UNLOGGED_BATCH;
  }

  private static WriteStatement prepareWrites(
      WriteStatement.Kind kind,
      List<Statement.Modification> statements,
      Function<TableName, TableView> getView) {
    var variables = new Variables();
    List<Modification> modifications =
        statements.stream()
            .map(statement ->
                new Modification(statement, getView.apply(statement.table()), variables))
            .toList();
    List<TableName> names =
        statements.stream().map(Statement.Modification::table).distinct().toList();
    return new WriteStatement(
        kind,
        modifications,
        variables.listSpecs(),
        names.size() == 1
            ? variables.findPartitionKeyIndexes(getView.apply(names.getFirst()))
            : List.of());
  }

  /**
   * Like {@link PreparedStatement#bind}, for a BATCH message.
   *
   * @param statements one for each query or id of {@code batch}
   */
  public static Execution bindBatch(Batch batch, List<PreparedStatement> statements) {
    if (batch.type == BatchType.COUNTER) {
      throw CqlException.unsupported("counter batches");
    }
    if (batch.type != BatchType.LOGGED && batch.type != BatchType.UNLOGGED) {
      throw CqlException.protocol("batchType=%d is unknown", batch.type);
    }
    var modifications = new ArrayList<Modification>(statements.size());
    var values = new ArrayList<List<@Nullable ByteBuffer>>(statements.size());
    for (PreparedStatement statement : statements) {
      if (!(statement instanceof WriteStatement write)
          || write.kind() != WriteStatement.Kind.SINGLE) {
        throw CqlException.invalid(
            "the statement at index=%d of the batch is not an INSERT, UPDATE or DELETE",
            values.size());
      }
      modifications.add(write.modifications().getFirst());
      values.add(Variables.requireCount(write.variables(), batch.values.get(values.size())));
    }
    return new WriteStatement(
            getBatchKind(batch.type == BatchType.LOGGED), modifications, List.of(), List.of())
        .bindValues(values, batch.consistency);
  }
}
