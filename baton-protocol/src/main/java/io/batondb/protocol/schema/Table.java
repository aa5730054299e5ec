package io.batondb.protocol.schema;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A table of the catalog. Its {@code id} is positive and never reused.
 *
 * @param createdEpoch the pair's epoch at its creation, or 0 if an earlier release has created it
 */
public record Table(
    int id,
    String name,
    TableSchema schema,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long createdEpoch) {
  /** Creates a table whose epoch is unknown. */
  public Table(int id, String name, TableSchema schema) {
    this(id, name, schema, 0);
  }

  public Table withSchema(TableSchema nextSchema) {
    return new Table(id, name, nextSchema, createdEpoch);
  }
}
