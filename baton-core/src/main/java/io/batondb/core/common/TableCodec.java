package io.batondb.core.common;

import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import org.jspecify.annotations.Nullable;

/** What replicas derive from one version of a table. */
public record TableCodec(Table table, RowCodec rows, @Nullable ExpiryRule expiryRule) {
  public static TableCodec create(Table table) {
    var rows = new RowCodec(table.schema());
    return new TableCodec(table, rows, ExpiryRule.forReplica(table, rows));
  }
}
