package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.response.result.DefaultRows;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import io.batondb.cql.statement.RowBuffer;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/**
 * A result whose cells are already serialized. The library, which would need an object for each
 * cell, encodes it as a result without rows.
 */
final class EncodedRows extends DefaultRows {
  private final RowBuffer rows;

  EncodedRows(RowsMetadata metadata, RowBuffer rows) {
    super(metadata, new ArrayDeque<>(0));
    this.rows = rows;
  }

  /** Replaces the row count of 0, with which the library has ended {@code output}, by the rows. */
  void appendRows(ByteBuf output) {
    rows.writeTo(output.writerIndex(output.writerIndex() - Integer.BYTES));
  }
}
