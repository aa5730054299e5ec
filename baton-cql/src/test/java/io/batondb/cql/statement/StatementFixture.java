package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import io.batondb.client.TableHandle;
import io.batondb.cql.syntax.Parser;
import io.batondb.cql.syntax.Statement;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Prepares statements for the table {@code t}, with the key {@code (k, c DESC, d)}. */
final class StatementFixture {
  private static final TableSchema SCHEMA =
      new TableSchema(
              List.of(
                  new Column("k", ColumnType.INT),
                  new Column("c", ColumnType.TEXT),
                  new Column("d", ColumnType.INT),
                  new Column("v", ColumnType.BLOB),
                  new Column("at", ColumnType.TIMESTAMP)),
              "k",
              List.of("c", "d"))
          .withDescending(List.of("c"));
  static final TableHandle TABLE =
      new TableHandle(new Table(1, "t", SCHEMA), 1, 4, new RowCodec(SCHEMA));

  private StatementFixture() {}

  static PreparedStatement prepare(String text) {
    return Statements.prepare((Statement.Data) Parser.parseStatement(text, "baton"), _ -> TABLE);
  }

  static QueryOptions createOptions(
      List<ByteBuffer> values, Map<String, ByteBuffer> namedValues, ByteBuffer pagingState) {
    QueryOptions defaults = QueryOptions.DEFAULT;
    return new QueryOptions(
        defaults.consistency,
        values,
        namedValues,
        false,
        100,
        pagingState,
        defaults.serialConsistency,
        defaults.defaultTimestamp,
        null,
        defaults.nowInSeconds);
  }

  static Execution bind(String text, ByteBuffer... values) {
    return prepare(text).bind(createOptions(List.of(values), Map.of(), null));
  }
}
