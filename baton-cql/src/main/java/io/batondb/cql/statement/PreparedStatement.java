package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import java.util.List;

/**
 * A read or write that is valid for the tables that it was prepared with. Immutable and
 * thread-safe. It stays correct after a column is added, but {@code *} does not select that column.
 * After a table is dropped, its executions fail with NOT_FOUND.
 */
public interface PreparedStatement {
  /** Returns one element for each bind marker. */
  List<ColumnSpec> getVariables();

  /** Returns the last variable of each partition key column, or no element unless each has one. */
  int[] getPartitionKeyIndexes();

  /** Returns the columns of a select. A conditional write has its columns only in its result. */
  List<ColumnSpec> getResultColumns();

  /**
   * Validates and encodes the values, the consistency level, the page size and the paging state of
   * {@code options}, on any thread. The result keeps no reference to their buffers.
   *
   * @throws io.batondb.cql.syntax.CqlException if one is invalid
   * @throws io.batondb.protocol.BatonException if a key or row breaks a rule of the table
   */
  Execution bind(QueryOptions options);
}
