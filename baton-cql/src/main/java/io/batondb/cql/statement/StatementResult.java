package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.batondb.protocol.Receipt;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a statement.
 *
 * @param rows null for a write without a condition
 * @param receipt that of a write that was saved as one unit, else null
 */
public record StatementResult(@Nullable Rows rows, @Nullable Receipt receipt) {
  /**
   * One page of rows.
   *
   * @param data the serialized cells of each row, in the order of {@code columns}
   * @param pagingState null after the last page
   */
  public record Rows(List<ColumnSpec> columns, RowBuffer data, @Nullable ByteBuffer pagingState) {}
}
