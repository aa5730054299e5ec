package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.batondb.cql.statement.PreparedStatement;
import io.batondb.cql.syntax.Statement;
import io.batondb.cql.system.SystemQuery;
import io.batondb.protocol.schema.Table;
import java.util.List;

/** A statement that is ready to run. */
sealed interface Plan {
  default List<ColumnSpec> getVariables() {
    return List.of();
  }

  default List<ColumnSpec> getResultColumns() {
    return List.of();
  }

  /** {@code selectsAll} is whether its result columns depend on the version of its table. */
  record Data(PreparedStatement statement, List<Table> tables, boolean selectsAll) implements Plan {
    @Override
    public List<ColumnSpec> getVariables() {
      return statement.getVariables();
    }

    @Override
    public List<ColumnSpec> getResultColumns() {
      return statement.getResultColumns();
    }
  }

  record SystemSelect(SystemQuery query) implements Plan {
    @Override
    public List<ColumnSpec> getVariables() {
      return query.getVariables();
    }

    @Override
    public List<ColumnSpec> getResultColumns() {
      return query.getResultColumns();
    }
  }

  record Use(String keyspace) implements Plan {}

  record SchemaChange(Statement statement) implements Plan {}
}
