package io.batondb.format;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;

/** The JSON form of a table, with the fields of the HTTP request that creates it. */
public record TableDescription(String name, int id, @JsonUnwrapped TableSchema schema) {
  public TableDescription(Table table) {
    this(table.name(), table.id(), table.schema());
  }
}
